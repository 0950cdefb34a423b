# Listings of a hash-tagged prefix all failed under load

**Found** by a model tester of recent fixes. 400 HTTP callers listed a page of 1 MB under one hash tag. None succeeded: each got 503 after 10 s, for as long as they retried.

**Cause.** A regression of [the fix for an unavailable partition](listings_of_unavailable_partition_block_others.md), which let such listings run without a permit. Large scans share a bandwidth
limit on the primary. With all of them queued there, each page outlasted the call timeout. The permits had kept that queue in the HTTP server, where waiting wastes nothing.

**Fix.** `ListingPermits` gives each partition four permits. Those alone would let callers of many tags cause the same collapse, so a listing then takes one of 64 that all partitions share.
The tester saw 100 concurrent listings succeed.

**Cost.** A fifth listing or deletion of one partition waits. A listing of a healthy partition waits for others' retries only while those hold all 64 permits, which takes at least 16 unavailable partitions.

**Test.** `ListingPermitsTest`.

The 64 permits [exhausted a small heap](tagged_listings_exhaust_heap.md), and are now 16.
