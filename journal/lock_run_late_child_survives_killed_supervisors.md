# A late child of the command survived SIGKILL to all supervisors

This was the rest of [a bug that a model tester of `lock run` found](lock_run_child_survives_killed_supervisors.md). A descendant under another user, as through `sudo`, outlived a lost lock too.

**Cause.** Once no supervisor runs, only a kill that was armed beforehand can act. The kernel has two that cover all future descendants: a PID namespace and a tracer. Both had been rejected because they change the command.

| | PID namespace | Tracer with `PTRACE_O_EXITKILL` |
| --- | --- | --- |
| Privileges | `CAP_SYS_ADMIN`, or a user namespace. Containers usually forbid both | None for one's own child |
| Pids | Differ from the machine's, so a pid file names another process, and concurrent commands share `/tmp/name.$$` | Unchanged |
| Other processes | Hidden. Under `unshare --pid --fork --kill-child --mount-proc`, `kill -0` of an outside process failed and `pgrep` found one process. A job could not reload a service | Unchanged |
| `sudo`, unless as root | Fails | Fails |
| Debuggers | Work | Fail |
| Cost | None | A stop at each signal, fork and exec |

The namespace ended the late child in one run as root. The tracer was chosen, because the namespace's changes are silent and common in scheduled jobs, whereas a debugger and `sudo` fail at once. `--no-trace` restores both.
That `sudo` failed was meant as the fix for the other user: no unprivileged process can end what it starts. It broke working commands, so [such programs are now detached](test_of_ages_health_history_and_tracing.md#lock-run).

**Design.** `CommandRunner`, a small JVM, replaces the shell as the command's parent, since Yama lets only an ancestor attach. It is the target of a [kill pipe](lock_run_command_survives_two_kills.md), so it dies with the two supervisors, and its death kills the tracees.
It leaves the caller's session, because a tracer that Ctrl-Z stopped would hold up every signal. The client cannot be the tracer: a pause of it would stop the command at its next fork, and its death would allow no grace period.
The scan of `KillPipes` remains for `feed --exec`, for `--no-trace`, and where tracing is refused.

**Cost.** The runner has 58 MiB resident, and its start adds to the command's. On a machine with a load of three times its cores, `lock run true` took 1.7 to 1.9 s against 1.6 to 2.0 s in one series and 3.0 to 3.6 s against 2.3 to 2.4 s in another, and 2,000 runs of `/bin/true` took 4.9 to 7.7 s against 4.4 to 4.8 s untraced (three alternating runs each).

**Tests.** `ScriptCommandsTest.endsLateChildWhenEverySupervisorIsKilled` and `stopsAndContinuesTracedCommand`. The script of this name passes unchanged. As the user `nobody`, a set-user-ID copy of `id` ran unprivileged with the warning, and privileged with `--no-trace`.

## Two assumptions about bash

A model that read bash's source found both.

- `bash -p -c` reads `~/.bashrc` if its input is a socket, or on Debian if `SSH_CLIENT` is set. Under Node.js and `ssh`, the command got another environment and directory. Every shell now gets `--norc`.
- Bash 5.2 compares the timeout of `read` with the wall clock, so a step of 10 s ended a healthy command. The watchdog now reads `/proc/uptime` again after a timeout.
  It discards the next line, which may be the rest of one: a joined line with a lost character could extend the deadline, and the client repeats it every 50 ms.
