# The command of `lock run` outlived its supervisors

`lock_run_command_survives_two_kills` was found by an earlier review, and reproduced by a model tester. After SIGKILL to `tenure`, the watchdog and
the runner, the command worked on under the next holder.

**Cause.** Only processes enforced the deadline.

**Fix.** The JVM and the watchdog share both ends of a pipe, which have `O_ASYNC`, the command as their owner and SIGKILL as their signal. When the second of the two dies,
the kernel closes one end and signals the owner of the other. The runner now reports the command's pid before it starts, so there is no window.

| Option | Verdict |
| --- | --- |
| `PR_SET_PDEATHSIG` | Needs code between fork and exec: a third JVM, or a `setpriv` that util-linux 2.32 lacks. A setuid program clears it |
| The process group as the owner | The command shares the caller's group, for its terminal. `feed --exec` has a group of its own, and uses this |
| A PID namespace | Reaches every descendant, but needs privileges or a user namespace, and changes the command's pids, users and `/proc` |
| `ptrace` with `PTRACE_O_EXITKILL` | Reaches every descendant, but breaks debuggers and setuid programs, and containers often forbid it |

**Limit.** A child that the command had already started survives SIGKILL to both supervisors, because no process is left to find it. A script starts no further step.
[Most such children are now killed too](lock_run_child_survives_killed_supervisors.md).

**Test.** `ScriptCommandsTest.endsCommandWhenEverySupervisorIsKilled`.
