# History of a log that is behind its state

## Problem

Damage to the journal's last batch looks like a torn write, so the batch is dropped. If the state already includes it, the log no longer leads to the state. Start-up took that for an interrupted install and reset the log,
which deleted the partition's history without rule 4's confirmation. Seed 18018664 of 974cac74 found it, and `HistoryIsKept` had an exemption for it.

## Options

| Option | Verdict |
| --- | --- |
| Keep all committed records before the reset | Wrong. After a real interrupted install, the log can hold committed records that a recovery has lost. Readers would get them once a copy closes the gap |
| The same, unless an install has stored a marker | A new journal entry, and still wrong when the journal's directory alone is rolled back |
| Write state only after a further journal batch | It prevents the case for one damaged batch, not for two, and makes the write-back wait for the journal |
| **Keep the records that the state proves** | Chosen. It needs no new format |

A record is in the state's history if the state knows a position of the same primary epoch at or after it. The state knows its applied position. It also knows the ends of the recent epochs,
because each epoch starts with a record without changes, and `ChangelessRuns` lists the positions that those follow. `CommonPrefix` searches backward from the log's last stored record for the first such record.
If it reaches a committed record that it cannot prove, the reset keeps what an interrupted install has selected, as before.

The start then waits for the archiver, as a snapshot does. The exemption is removed. `LostLastBatchTest` and `BaseIndexRulesTest` catch a variant for each direction.

## The other resets

| Reset | History |
| --- | --- |
| A snapshot | Kept since rule 3 |
| The deletion of a replica | Confirmed by rule 4 |
| A forced recovery | The floor rises to the new generation |
| The last batch held a deletion's reset, and the state is already empty | The log has a gap to its state, which is damage: rule 4 applies to the whole store |
| A partition without a stored floor | Kept, see below |

## Feature level 2

The first fix left level 2 out, on the belief that its formats cannot hold records before a gap. They can: 0.2.0 keeps such ranges after the loss of an archive file, and ignores the manifest's extension. Only two things were missing.

| Obstacle | Solution |
| --- | --- |
| On a full disk `keepHistory` writes a trim entry, which 0.2.0 cannot read | `keepLevel2History` gives the records up without one |
| `ChangelessRuns` is empty without a floor, so a lost batch that starts an epoch left no proof | `EpochEnds`, in the stored header row only. In the replicated header it would break the digests and snapshots of a mixed cluster |

A node that goes back to 0.2.0 before the next manifest replays the reset by that release's rule, and deletes the range as 0.2.0 would have.
One run on real processes put a node's journal directory behind its state, started this release on it and killed it 40 s later. 0.2.0 then opened that directory, found no damage, and the cluster served the whole feed.

## Seed 18504302

The product was right. The recovered replica ended at index 8589934654, with a prepared intent. The record that had applied the intent was 8589934655, so the forced recovery lost it, and the intent was applied again, as T12 asks.
`WriteResultsMatchLog` now accepts a repeated put only if the earlier record is after the end of the recovered replica, and both records apply the same intent. A client's put may still never repeat.

## Two seeds of 81454e76

| Seed | Cause |
| --- | --- |
| 15550586 | No amplification. A gateway was paused for the idle phase of 62 minutes, and then read that time's `FEED_CHANGES` frames of 3 bytes in one instant. `TrafficIsBounded` counts deliveries, not sends. It is unchanged |
| 15513724 | Partition 2 had 909 records of up to 1 MiB and two in-sync replicas. Every 5.6 s the manager tried another spare, until all seven nodes were assigned and five of them learners. The first joined after about 350 s, and meanwhile each rotation moved a replica of another partition. [The manager took any long copy for a stall](long-copies.md) |
