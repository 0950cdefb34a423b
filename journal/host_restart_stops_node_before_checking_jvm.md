# `host restart` stopped a node that could not start again

Found by a model tester of the operator's tools, with a typo in `node_java_options`.

**Cause.** `start` and `restart` checked only the settings, while `host check --name` also checked the machine.

**Fix.** They check the address, the security files and the JVM options of the one process, so a node's options do not block a manager's restart. An agent's port that is in use is no error, because the running node has it.

**Cost.** One start of a JVM, and the caller must be able to read the security files.

**Test.** `HostCommandsTest.controlsOneNodeWhileTheSupervisorsOutputIsFull`.
