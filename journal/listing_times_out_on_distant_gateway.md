# An HTTP listing timed out on a distant gateway

Found by a model tester of [the limit on a page's values](http_listing_reads_every_partition_per_page.md), which caused it. With 4,096 partitions, values of 1,000 bytes and a round trip of 100 ms to the nodes, a page took 10.5 s instead of 0.7 s, so a Python scan never returned a key.

**Cause.** Every value above a partition's share of 512 bytes was deferred, and deferred values were fetched 16 at a time, whatever their size.

**Fix.** A round fetches as many as leaves each four times the largest deferred value of the last round. A first version kept the largest of the whole page, so a single value of 40 KB brought the slow pages back (`one_large_value_slows_distant_listing`, found by the next tester). The round's limit on bytes is unchanged. The mean size would not do: small values that were never deferred would shrink the shares, and a value that is deferred twice needs a fetch of its own.

**Test.** `LimitedScanTest.fetchesSmallDeferredValuesInFewRounds`.
