# A distant replica never rejoined under steady writes

**Found by** a model tester of replication. A node 150 ms away was restarted under a few hundred puts per second. Its partitions kept two replicas for as long as the writes lasted.

**Cause.** A learner must have acknowledged the commit index, which the near secondary keeps ahead of it. The primary held commits for it for a constant 60 ms, which ended before its acknowledgement could arrive.

**Fix.** The hold is 60 ms plus the learner's measured delay, which includes its sync, and at most 500 ms. It ends at the proposal, and is repeated at most every 2 s.

**Cost.** Commits pause once for the learner's delay, which each of them takes anyway after the join.

**Test.** `RejoinTest.admitsDistantReplicaUnderSteadyWrites`.

## It showed again

The script failed in 2 of 5 runs at 41fb9cff on a busy machine, and in none of 3 at a3a9b0b6. So the two changes to the join between those commits may have caused it.

I guessed that a replacement of the learner's time falls into each periodic hold. With a replacement at the start of the hold, 8 of 8 runs passed. But so did 6 of 6 without it, at lower write rates,
and a simulated test of ten phases passed without it too. The cause is therefore unconfirmed, and that change was dropped.

## The second fix

The guess was right. The primary replaces a learner's time every 500 ms, and admits it only once that is acknowledged. Holds start every 2 s, so if one began in the last 150 ms before a replacement, the next ones did too,
until the two periods drifted apart. At a high write rate they hardly drift. The hold now lasts up to two round trips, and the test starts it in four phases. With one round trip, one of them fails.

The longer hold does not replace the rule that an awaited learner gets no new commit index: without that rule a phase fails too. Seed 37000282 showed that an idle primary then never sent the index, so its periodic maintenance does.
