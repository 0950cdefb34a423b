# Atomic reads of keys with a lease

## Problem

A read across partitions reads twice, and falls back to shared intents if a key has changed (T9). A key with a lease can have no intent, because the end of a lease must never wait.
Such a read therefore repeated its rounds until no key changed during one. With ten other keys at 100 writes/s each, [that took 1.6 to 12.7 s](testing-transactions-groups-and-gateways.md).

## Options

| Option | Verdict |
| --- | --- |
| Intents on the other keys, and two rounds for those with a lease | Rejected: a leased key that is itself rewritten, as a heartbeat is, would still starve the read. The home would also wait in a low partition while it has intents in a high one, against T7 |
| Shared intents that the end of a lease ignores, and a check after the last vote | Rejected: a logged intent would no longer mean that its keys stay unchanged, also for a node of an earlier build that takes it over |
| Keep old versions, and read at a common time | Rejected: partitions share no clock, and the store has one version of a key |
| **The same two rounds, with locks in memory between them** | Chosen. The comparison still decides, so losing or ignoring a lock costs only a repetition. Nothing is logged, and an older node ignores the new field |

## What the model showed

`verification/models/transactions` has three scenarios with read locks, of 4 million states, and a trace for each of six dropped clauses:

- The first round must ascend, or it deadlocks with a transaction. The second must use the first one's lock, or it waits behind a writer that waits for it.
- The locks cannot replace the second round, since a lease may end.
- For an absent key, T9 compares the partition's last removal of *any* key. That alone starves a read beside a job queue, whatever is locked, so a read lock tracks the removals of its own keys. It must not skip that: a write may be past the locks when the read arrives.

The model treats the end of a lease as a delete that ignores read locks. It has no duplicate of a first round; the code starts a lock with the partition's last removal, so that a late duplicate hides none.

## Costs

The first round takes one round trip for each partition, and writers of the keys wait that long. If the home dies, they wait for up to 1 s. A read without a leased key is unchanged.
Read locks could replace the shared intents of every unfenced read, and save their records. That was not done, because such reads would starve on nodes of an earlier build during an upgrade.

## Figures

`tools/bench/CallRatios.java` reads ten keys with 1,000 puts/s each, on three nodes that shared 14 cores of a busy machine. In nine rounds of two runs the medians were 1.1 to 9.9 ms with a leased key, and 1.1 to 8.0 ms without.
The low values are probably rounds in which most reads fell between two bursts of puts. The longest put of the second run took 42 ms, so no lock was left to its timeout.
The earlier build was not timed to its end under this load. A variant without read locks fails `ReadLockTest`.
