# `lock run` exited with 0 after it had ended its command

Found by a model tester of the clients. During an outage, 3 of 12 commands that exit with 0 at SIGTERM were reported as successful.

**Cause.** The client inferred from its own clock whether the watchdog had acted. The watchdog's deadline is rounded down by up to 20 ms, and a renewal can reach it too late.

**Fix.** The watchdog closes its control pipe before its first signal. The client returns the command's exit code only if that pipe still has a reader afterwards. A margin would have covered only the rounding.

**Cost.** A command that ends by itself at the deadline is reported as ended, as before.

**Test.** `SupervisedProcessTest.reportsNoExitCodeOfCommandThatTheWatchdogHasEnded`.
