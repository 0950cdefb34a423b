# Listings of an unavailable partition blocked all others

**Found** by a model tester who followed other testers' leads. Twelve callers listed a prefix in an unavailable partition, and a
listing of a healthy one took 29 s.

**Cause.** All listings shared four permits, and held one through all their retries.

**Fix.** A listing or deletion of a hash-tagged prefix waits for the permits of its own partition. The listings that still share
the first four all need every partition, so none of them could succeed during the outage. At first tagged listings took no permit,
which made them [collapse under load](tagged_listings_collapse.md).

**Cost.** Up to 16 tagged listings buffer a page each, beside the four others. Outages of four or more partitions can still occupy all 16.

**Tests.** `ListingPermitsTest.queuesTheListingsOfEachPartitionSeparately` and
`HttpOutageTest.listsOnePartitionWhileListingsOfAnotherAreUnanswered`.
