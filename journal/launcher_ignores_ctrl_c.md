# The launcher ignored a Ctrl-C during its trial start

Found by a model tester of the clients. `lock run` took its lock and ran its command after the interrupt.

**Cause.** Bash continues if the child that it waits for handles SIGINT, as a JVM does. The launcher took exit code 130 for a conflict of options, and tried again.

**Fix.** A trap ends the launcher by SIGINT.

**Test.** `.ci/check-launcher`.
