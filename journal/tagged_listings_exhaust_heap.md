# Hash-tagged listings exhausted a small heap

`tagged_listings_exhaust_heap` was found by a model tester of the last repairs. 100 callers listed values of 1 MB of control bytes through a node with 400 MiB of heap, which exited.

**Cause.** [64 tagged listings](tagged_listings_collapse.md) could each build a page of 12 MB of JSON before it was charged to a budget.

**Fix.** They share 16 permits. Charging a page before it is built would be the better mechanism, and is left to do. The cost is that listings of four unavailable partitions can delay the others.

**Test.** `ListingPermitsTest.limitsTheTaggedListingsOfAllPartitionsTogether` checks that exactly 16 run, and that one more starts when one ends. Only the tester's script shows the heap.
