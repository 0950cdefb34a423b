# `feed` appended a change to a partial line

Found by a model tester of the clients. After a short write, the next run of `tenure feed --json --cursor-file FILE >> OUTPUT` repeated the change on the same line, so no valid line had it.

**Cause.** A run assumed that its output file ended with a newline.

**Fix.** A run that saves a cursor first ends such a line, if it may read the file. It does not truncate the file, which may have other writers.

**Test.** `ScriptCommandsTest.endsPartialLineOfEarlierRunBeforeItsFirstChange`.
