# Ctrl-C stopped the manager before the nodes had handed over

`ctrl_c_stops_manager_before_handover` was found by a model tester of the operator's tools.
After Ctrl-C on the host with the only manager, every partition was unavailable.

**Cause.** A terminal signals the whole process group, so the servers stopped at once instead of in the supervisor's order.

**Fix.** The servers of `host run` ignore SIGINT and SIGHUP. The supervisor handles both, and sends SIGTERM in order.

A session for each server was rejected: SIGKILL to the group, by which scripts end a host, would leave them running.

**Limit.** SIGTERM to the whole group still reaches all at once, because it is also how one server is stopped. The manual names `KillMode=mixed`.

**Test.** `HostCommandsTest.startsNodeOnceItsVolumeIsBackAndKeepsTerminalSignalsFromIt`.
