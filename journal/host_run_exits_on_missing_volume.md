# One missing volume stopped a whole host

`host_run_exits_on_missing_volume` was found by a model tester of the operator's tools.
When a node's linked directory was absent, `host run` stopped the healthy manager and node too, and exited with 2.

**Cause.** An `IOException` from starting one process ended the supervisor's loop, and closing the supervisor stops every process.

**Fix.** A failed start is printed and retried with the delay of an exit. No I/O error leaves the poll of one process: the `command` file and the log's tail are optional,
and a stop marker that cannot be read leaves the process as it is. The supervisor no longer waits for a process that it has killed after a stop request, which a hung disk could delay.

A model that read the code also noted that the stop marker was never synced, so a power loss could restart a stopped node. Its creation and deletion are synced now; no test covers that.

**Limit.** A disk that hangs in the `open` of a start still delays the restarts of the other processes. Those that run are not affected.

**Test.** `HostCommandsTest.startsNodeOnceItsVolumeIsBackAndKeepsTerminalSignalsFromIt`.
