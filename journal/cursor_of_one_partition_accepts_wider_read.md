# A cursor file of one partition narrowed later runs

`cursor_of_one_partition_accepts_wider_read` was found by a model tester that followed up leads. After a trial with `--partition 0`, a run without that option
delivered 11 of 40 changes and exited with 0.

**Cause.** A reader that names no partitions reads those of its cursor. The APIs need that for `selectPartitions`, but a file gives no sign of its partitions.

**Fix.** `tenure feed` refuses such a file unless `--partition` is given. The manual states the rule of the APIs.

**Test.** `ScriptCommandsTest.refusesCursorFileOfSomePartitionsUnlessTheyAreNamed`.
