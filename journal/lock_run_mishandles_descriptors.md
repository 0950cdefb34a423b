# `lock run` mishandled closed and many descriptors

`lock_run_mishandles_descriptors` was found by a model tester of locks. With a closed standard input the command read the JDK's `lib/modules`, and
with over 1,000 open descriptors it was killed at its start.

**Cause.** The JVM's first `open` took the free descriptor 0. The watchdog's `read -t` uses `select`, which aborts above descriptor 1,023.

**Fix.** The launcher opens `/dev/null` in the opposite direction on each closed standard descriptor, so reads and writes still fail. That holds for every command, since
`put` and `import` read standard input too. The watchdog reads its control pipe as descriptor 0.

**Test.** `ScriptCommandsTest.runsCommandBesideManyInheritedDescriptors`, and the last line of `.ci/check-launcher`.
