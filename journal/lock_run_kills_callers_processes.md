# `lock run` killed its caller's processes

`lock_run_kills_callers_processes` was found by a model tester of locks. With `> >(gzip > FILE)` or `sidecar & exec tenure lock run`,
the file was truncated and the sidecar killed, with exit code 0.

**Cause.** At the end, the JVM killed all its descendants, in case the watchdog had failed. It assumed that it had no other children, but `exec` keeps those of the shell.

**Fix.** The JVM kills only what the watchdog has left. A paused watchdog is continued, and the JVM kills that one's descendants. Exit code 0 of the watchdog proves that
nothing is left. Only after any other exit does the JVM kill its own descendants, except those that it had at its start.

Forking the JVM in the launcher was rejected: signals and SIGSTOP to the caller's pid would miss it. A passive subreaper between the two was rejected too, because
`pkill -9 bash` would then hide the command from the JVM.

**Limit.** If the watchdog is killed, a process of the caller that both started and lost its parent during the run is killed with the command. Nothing tells the two apart, and that is the safe direction.

**Test.** `ScriptCommandsTest.leavesCallersProcessesRunning`; `endsDescendantWhileWatchdogIsPaused` covers the changed fallback.
