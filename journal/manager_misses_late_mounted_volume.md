# A manager stayed on the directory below its late volume

**Found** by a model tester of the operator's tools.

**Symptom.** After a power loss one machine mounted its volume late. Its manager stayed empty, the others waited for its store, and nothing served. `host restart` found no `host run`.

**Cause.** A manager [checked its path](late_mount_damages_volume.md) only at a file operation, and an empty one makes none. The supervisor's pid file was hidden too.

**Fix.** The manager checks every second and exits, like a node. `host run` takes its lock and writes its pid file again on the volume.

**Tests.** `ManagerProcessTest.endsWhileEmptyIfItsPathLeadsToAnotherDirectory` and `HostLockTest`.
