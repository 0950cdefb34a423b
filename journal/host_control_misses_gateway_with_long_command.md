# A gateway with a long command line was not recognized

`host_control_misses_gateway_with_long_command` was found by a model tester of the operator's tools.
With about 150 nodes, `host restart gateway` timed out, and the next `host run` started a second gateway.

**Cause.** A pid was verified by the end of `ProcessHandle.info().commandLine()`, which the JDK truncates at 4,096 bytes. A gateway's command lists every node.

**Fix.** `LocalProcess` reads `/proc/PID/cmdline`, and compares the last two arguments.

Passing fewer endpoints would not have helped a node with long JVM options.

**Test.** `LocalProcessTest.followsForeignProcessWithLongCommandAfterItsPidFileIsDeleted`.
