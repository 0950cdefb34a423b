# `lock run` killed a sidecar that forked during its start

Found by a model tester of [the kill of a session leader's group](lock_run_child_survives_killed_supervisors.md), which caused it. In 11 of 25 trials, SIGKILL to `tenure` also killed a sidecar that kept forking and exiting.

**Cause.** The check that `tenure` is alone in its session listed the processes, and then asked for each one's session. The sidecar's listed process had exited by then, and its child was not listed.

**Fix.** If a listed process has exited, the check lists again and examines the new ones. After ten listings it assumes that the session has another member.

**Failed attempt.** With `ProcessHandle.allProcesses`, 2 of 25 trials still failed. It reads each process's status, and silently omits one that has exited. The check now lists `/proc` itself.

**Rejected.** Giving up at the first exited process would often lose the group's kill on a busy machine.

**Test.** `SessionCheckTest.listsProcessesAgainAfterOneHasExited`.
