# A manager that could not read its log exited at every start

**Found** by a model tester of disk faults.

**Cause.** Only a wrong checksum led to a repair. A failed read ended the process, because [it may be temporary](read_errors_destroy_intact_data.md).

**Fix.** The manager runs as an empty one, leaves the file alone, and reads it again every second. An empty manager counts in no cold start, so a group whose disks all fail just waits. The file is renamed only at a leader's barrier
for the manager's new id, which proves that a majority has the state. `init` refuses such a manager, since it would overwrite the file.

**Cost.** Under a leader, even a short read error costs one copy of the managers' state.

**Tests.** `UnreadableStoreTest.keepsTheFileAndRejoinsUnderALeader` and `changesNothingAndRefusesInitWhileNoManagerCanRead`.
