# Listings of an unavailable partition blocked all others

**Found** by a model tester who followed other testers' leads. Twelve callers listed a prefix in an unavailable partition, and a
listing of a healthy one took 29 s.

**Cause.** All listings shared four permits, and held one through all their retries.

**Fix.** A listing or deletion of a hash-tagged prefix takes no permit: it buffers one partition's page, like a large get. The
listings that still share the permits all need every partition, so none of them could succeed during the outage.

**Cost.** None.

**Test.** Only the tester's script on real processes shows it; the project has no deterministic test of it.
