# Ending many watched keys stalled the replicas

`release_of_watched_keys_stalls_replicas` was found by a model tester of the guards. One transaction ended 65,000 keys, of which 12,000 had a watch. The replicas
stalled in turn, and another client lost all its locks.

**Cause.** Each matching filter read all effects of the record again, into a buffer of the record's size.

**Fix.** The one pass of `FilterIndex` tells each group its effects. A group with more than 256 reads the record again, which bounds the memory of nested prefixes.
Feed readers' filters still read the record once each, but on a worker.

**Test.** `LargeRecordTest.allocatesNoCopyOfTheRecordForEachOfManyWatches`.
