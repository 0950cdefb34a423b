# Ending the descendants of `lock run`

`lock run` promises that nothing it started runs under the next holder. Release 0.1.0 found processes in two ways: by the command's
session id, and from a list of descendants that the JVM refreshed every 250 ms. Both missed cases on real processes:

- A descendant in another session (`su -c`, `setsid -w`) that started while the JVM was paused, just before it was killed, or in a
  SIGTERM handler, was on no list.
- A process whose main thread has exited has state `Z` while its other threads run, and the watchdog skipped zombies.

The tests missed them because their descendants stayed in the session, and had one thread.

| Option | Result |
| --- | --- |
| Scan more often, or in the watchdog | A double fork still escapes between two scans |
| Mark descendants by an environment variable | `env -i` and `sudo` remove it |
| A cgroup or a PID namespace | Needs privileges or delegation, and a namespace changes what the command sees |
| A watchdog in Java | `pkill java` would end it together with the client |
| **The watchdog is the command's parent and a subreaper** | Chosen: the kernel keeps every descendant in its tree |

The watchdog is done when it has no child, which needs no interpretation of process states. A shell cannot call `prctl`, so a small JVM
does and then replaces itself with `bash`; it starts while the lock is being acquired. The client is a subreaper too, and ends what
is left if the watchdog is killed.

## The caller's environment

The first watchdog inherited whatever configures `bash`. With an exported `SHELLOPTS`, the `tenure` script's own `errexit` reached it, so it
exited at the very signal that announces the deadline, and the command ran under the next holder. An exported function named `kill` did the same, and so did
SIGTERM to the watchdog of a paused client. `TMOUT` ended a lock wait, `POSIXLY_CORRECT` replaced the exit code, and `-Xms` in
`JAVA_TOOL_OPTIONS` stopped the small JVM. The tests had always run in one clean environment.

Now `bash -p` ignores functions and `BASH_ENV`, and the other variables pass the watchdog under another name. An empty environment, restored by
`env -i NAME=VALUE...`, was rejected because it shows an access token in the process list.

## Limits

Two limits remain. A descendant of another user cannot be signalled, and SIGKILL of both the client and the watchdog leaves the command running. [The kernel now ends it](lock_run_command_survives_two_kills.md).

## An ignored signal

The deadline first reached the watchdog's `wait` as SIGUSR1. A shell cannot trap a signal that it inherits as ignored, so under a parent that ignores SIGUSR1 the watchdog never acted:
after SIGKILL to `tenure`, the command ran on under the next holder. The watchdog below needs no signal.

## Transparency

The watchdog ran under `setsid` and `ProcessBuilder`, so its command had no `/dev/tty` and only three descriptors, and the launcher's `LC_ALL=C.UTF-8`.
SIGTERM to `tenure` became SIGKILL an eighth of the period later. The options for the terminal were compared by reasoning.

| Option | Verdict |
| --- | --- |
| The command in a group of its own, made the foreground one | Takes the terminal from the rest of a pipeline, and Ctrl-C no longer reaches the calling script |
| Watchdog and command in the caller's group | SIGKILL to the group ends the watchdog, and leaves detached descendants |
| **A runner in the caller's group, whose parent then leaves the session and becomes the watchdog** | Chosen. `bash` cannot wait for a child from before its `exec`, so the runner reports the exit code on a pipe |

The cost is that the watchdog can no longer kill the command's group at once, and repeats its scan instead.

A signal to the group reaches the command directly, so forwarding it would deliver Ctrl-C twice, which many tools take as "abort now". Java does not show a signal's target. A `cat` in the group
does: if it dies of the same signal within 100 ms, nothing is forwarded.
