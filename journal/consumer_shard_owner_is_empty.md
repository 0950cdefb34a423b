# Every consumer shard had an empty owner

**Found** by a model tester of the clients. `tenure consumer shards` and `GET /v1/consumers/NAME` showed no owner for the shards of a running instance.

**Cause.** They showed the holder of the shard's lock, but an instance puts its label only on its own lock.

**Fix.** The owner is the label of the instance lock with the same lease. That also works for instances that are already running.

**Cost.** None.

**Test.** `ConsumersTest.namesTheOwnerOfEachShard`.
