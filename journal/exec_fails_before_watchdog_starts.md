# `feed --exec` failed if its first command was quicker than the watchdog

Found by models that ran the project's tests on a busy machine. `ConsumerCommandTest` and `AdminCommandsTest` failed with "a process that supervises the command has exited", although none had.

**Cause, by reading.** The launcher's JVM starts the runner, and then executes the watchdog. Until then the runner is the child of one of that JVM's threads, not of the thread whose id is the pid.
A command that finished in between made the client read an empty list of children, which it took for the watchdog's end.

**Fix.** The client reads the list once the launcher has a single thread. Reading the lists of all threads would race with their end.

**Cost.** The first batch can wait for the watchdog's start.

**Test.** No test forces that order. `ConsumerCommandTest.resumesFromCursorThatAssignmentCommandPrints` failed in two of two runs under load before the change, and passed after it.
