# A node whose disk had recovered was evicted again and again

**Found by** `EvictionTest`, once moves wrote a scrub record. A node's syncs had hung for 80 s. Afterwards it was evicted a few seconds after each join, for as long as the scenario ran.

**Cause.** The average sync latency expired after an idle second, but returned with the next record. Each sync removes only a quarter of it, so a lightly loaded node kept reporting seconds.

**Fix.** After an idle second, the next sync replaces the average.

**Cost.** None.

**Test.** `EvictionTest.keepsLightlyLoadedSecondaryThatHasRecoveredFromStuckSync`.
