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
