# Slow shard claims kept a consumer from ever reading

Found by a model tester of the connectors. With a processing timeout of 5 s, each of 64 assignments took 0.3 s. The instance lost its lease at about the 50th, joined again, and got no change in 70 s.

**Cause.** One poll calls the listener for every shard, and the timeout counted from the previous poll. So it limited all claims together, although each was timely.

**Fix.** The timeout restarts before each call of the listener. A listener that hangs still loses the shards after one timeout.

**Cost.** None.

**Test.** `RestoredOutputTest.keepsItsShardsWhileTheirClaimsTogetherExceedTheProcessingTimeout`.
