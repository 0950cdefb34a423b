# A child of the command survived SIGKILL to all supervisors

Found by a model tester of `lock run`. The kernel killed the command, but the child for which that was waiting worked on under the next holder.

**Cause.** The [kill pipe](lock_run_command_survives_two_kills.md) had one target, the command's pid.

**Fix.** `KillPipes` has 64 further pipes. Every 100 ms the client lists the watchdog's descendants, and gives each a pipe. Where a process group has only descendants, the target is that group,
which also covers processes that start later. `feed --exec` uses the same class.

**What remains.** A process survives if it is in none of these groups and started after the last listing, or if 64 earlier targets are alive. The client lists nothing while it is paused or dead.
`lock_run_late_child_survives_killed_supervisors` shows that. Once no supervisor runs, only the kernel can act, and no mechanism that we know of selects all descendants and nothing else without changing the command:

| Mechanism | Why not |
| --- | --- |
| The owner of a descriptor | It is a pid or a process group. Killing a shared group would kill the calling script or service |
| A group of its own for the command | It loses the terminal, and signals to the caller's group, both of which the manual promises. `setsid` still escapes |
| A PID namespace | It needs privileges or a user namespace, and hides the machine's other processes from the command |
| `PTRACE_O_EXITKILL`, or a seccomp filter whose listener has gone | They disable setuid programs, and `ptrace` also debuggers |
| A cgroup | Somebody must write `cgroup.kill` |
| `PR_SET_PDEATHSIG` | `fork` clears it |

**Cost.** 130 descriptors in the client and the watchdog, fewer under a low limit, and a read of one file in `/proc` per thread of the descendants every 100 ms.

**Tests.** `KillPipesTest`.

## An undone part

The first version also targeted the client's own group, if the client started alone in it. A model tester found two regressions. A worker that joined the group later was killed (`lock_run_kills_later_member_of_its_group`),
and a command that left it survived (`lock_run_command_survives_after_leaving_group`). The watchdog cannot disarm a pipe, so that group is no longer a target.
`ScriptCommandsTest` has `leavesLaterMemberOfItsGroupRunningWhenItIsKilled` and `endsCommandThatLeavesItsGroupBeforeEverySupervisorIsKilled`.

## The client's own session

A process can join only a group of its own session, and enters a session only by `fork`. So if the client leads a session and is its only process at the start, every later member of its group is a descendant.
That holds under `setsid`, for a systemd service, and for Python's `start_new_session`. One more pipe then targets that group, which covers any number of children at any time, and the command sees no change.
The command keeps its own pipe, so neither regression above returns. The script of this name, whose client leads its session, now passes for that reason and was removed. The cost is one `getsid` for each process of the machine, at the start of a session leader.

**Tests.** `ScriptCommandsTest.endsLateChildInItsOwnSessionWhenEverySupervisorIsKilled` and `leavesEarlierMemberOfItsSessionRunningWhenItIsKilled`.

## Why the rest has no fix that leaves the command unchanged

What remains is an unlisted child in a group that the client shares with its caller, or in a new, unlisted group. After the last supervisor's death, only a kill that was armed beforehand can reach it.
The child did not exist then, so the kill must select it by something that it inherits. The kernel has such a kill for a process group, a PID namespace and a tracer, which the first table covers. These options were examined by reasoning, and not built:

| Option | Why not |
| --- | --- |
| A group of its own only without a terminal, and a relay for the signals of the caller's group | No process can catch SIGSTOP, so a paused job would work on. The command's `kill 0` would miss the caller. `timeout` and `setsid` still escape |
| The shared group as the target, filtered by a Landlock signal scope | The command could signal no process outside the scope, and `no_new_privs` disables setuid programs |
| A write to `cgroup.kill` that io_uring links to the pipe's closing | The exit of its submitter cancels the request, and the cgroup must be delegated |
| A third supervisor that is not the command's ancestor | It would pass the script, which kills only ancestors, but SIGKILL to all supervisors ends it too |
