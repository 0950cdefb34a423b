# A first start on a full disk made a damaged copy every second

Found by a model tester of the storage engine. An emptied node that could create files but not extend them had 15 copies in `damaged/` after 15 s, and the cluster stayed degraded.

**Cause.** The store id is written after both stores exist. Each further attempt found stores without an id, and could not tell half-created ones from damaged ones. A crash during
the first start left such a copy too.

**Fix.** An empty file `incomplete` is created in each empty store directory, and durably deleted before the node registers. A store that has it holds no record, so a reset deletes it instead of moving it.

A marker in the data directory was rejected. If a volume with real data were mounted between two attempts, the node would delete what may be the last copy. Inside the store, the marker travels with what it describes.

**Cost.** Two directory syncs per start.

**Test.** `NodeDirectoryTest.deletesStoresWhoseCreationDidNotEnd`.
