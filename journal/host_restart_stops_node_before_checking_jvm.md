# `host restart` stopped a node that could not start again

Found by a model tester of the operator's tools, with a typo in `node_java_options`.

**Cause.** `start` and `restart` checked only the settings, while `host check --name` also checked the machine.

**Fix.** They check the address, the security files and the JVM options of the one process, so a node's options do not block a manager's restart. An agent's port that is in use is no error, because the running node has it.

**Cost.** One start of a JVM, and the caller must be able to read the security files.

**Test.** `HostCommandsTest.controlsOneNodeWhileTheSupervisorsOutputIsFull`.

A model tester then found `host_restart_accepts_used_agent_port`: the second node of a host was stopped although the first had its agent's port. The exception now applies only to a host with one node, where an unrelated process with that port still goes unnoticed.
The test is `acceptsAnAgentsUsedPortOnlyForASingleNode`.
