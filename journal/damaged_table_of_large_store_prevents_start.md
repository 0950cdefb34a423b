# A damaged table in a large store made every start exit with `NotFound`

Found by a model tester of the assumptions about libraries. A bit flipped in the metadata of one of 18 tables. Every start exited with `state store: NotFound`, whereas a store with four tables was repaired.

**Cause.** RocksDB loads only 16 tables when it opens. `IndexLayout` then reads the properties of all through `getMapProperty`, which reduces every failure to `NotFound`.

**Fix.** After that failure, `getPropertiesOfAllTables` throws the table's own status, which is classified as damage. Opening all tables at the start was rejected: it would not cover damage that arises later.

A second call lost its status too: `setOptions` wraps a full disk in a plain I/O error, which ended the node. It is now recognized by its message.

**Cost.** None.

**Test.** `RocksStateStoreTest.reportsDamagedPropertiesOfTableThatOpeningDoesNotLoad`. The tester's script depends on which tables are loaded, so it also passed in some runs before the fix.
