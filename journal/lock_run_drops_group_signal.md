# `lock run` dropped a signal to its group

Found by a model tester of the clients. Ctrl-C did not stop `tenure lock run job -- timeout 1h ./job`, and the lock was renewed on.

**Cause.** The client forwards no signal that its whole process group has received. `timeout` and `setsid` leave that group.

**Fix.** It also forwards if the command's group differs from its own.

**Cost.** Such a command gets a signal twice from a service manager that signals every process.

**Test.** `ScriptCommandsTest.forwardsSignalOfItsGroupToCommandThatHasLeftIt`.
