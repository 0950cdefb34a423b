# The base index and lost records

## Problem

When two replicas restarted from old copies while the third was paused, 0.1.0 granted a lock with token 4 that had been held with token 8. The intact replica then dropped its records, or stopped, without
saying what was lost. The counters of [old-disks.md](old-disks.md) detect most old copies, but no rule can detect all. So tokens must rise, and the loss must show, even then.

The simulator missed it because it never rolled back two disks of one partition.

## How far to jump

The reports cannot be trusted, so the bound must come from the manager. A lease id is 16,384 × index + partition, which leaves 2^49 indexes, and every full restart spends one jump.

| Option | Result |
| --- | --- |
| The highest report plus a margin | No bound: a copy can be any number of records behind |
| 2^40, as in a forced recovery | Still an assumption, and only 512 restarts fit |
| A maximum rate times the elapsed time | Needs a wall clock, because the machines were off |
| Jump only for a sole survivor | The model repeats tokens |
| **A limit in the configuration** | Sound without any clock or rate. With 2^32, 131,072 restarts fit |

Refusing every kind of record at the limit would have touched renewals, expiry and sweeps. It suffices not to *commit* above it: an uncommitted index is never shown to anyone, and the existing limit on uncommitted bytes stops the callers.

The limit makes a partition depend on the managers eventually, so the window should be large. But restores are ordered by a clock index that rises by one per µs, and a jump of 2^32 would put a restored cluster 72 minutes ahead of the next
restore. Such a cluster starts with 2^24, which is 17 s. Every window grows to eight times the records written since the last jump, so a busy partition gains room in proportion to its uptime.

## Gaps

Keeping the log dense and adding an offset to tokens would have given every record two numbers, in the state, the feed and every client. Instead the epoch-start record names its predecessor, and *covers* the indexes between. A read of any
of them returns that record, so ranges in the journal, the archive and the feed stay contiguous. `IndexGaps` converts between indexes and counts, and is empty for almost every run of records.

## Finding lost records

A follower matched committed records by index alone, which is wrong once committed records can be lost. Comparing them with the primary's log fails in two cases: retention may have deleted that part, and a replica
that is being deleted has no primary. Saving whatever is below the base index would raise an alarm on every replica that was merely behind.

So the configuration lists the end of the promoted log for each such promotion. A record beyond one of these positions, and from an earlier epoch, may be lost. Any other committed record is in the history, by induction over the promotions. A record
at or before those positions that the primary lacks was therefore never acknowledged, and is truncated without an alarm. The list must be bounded, and merging two entries can only add alarms.

I first kept four entries and merged the oldest, thinking a false alarm harmless. A random seed showed otherwise: an intact member missed five promotions of a crash loop, took its records for lost, and installed
a snapshot that ended before an acknowledged record. Now the oldest entries are merged only by a proposal whose members have all acknowledged the new epoch. (Requiring only current incarnations was not enough: a machine that stays off keeps its incarnation.) Until then the list grows to eight, and then merges entries between which nothing committed.

Appends carry the list until the logs match, because the append can arrive before the map.

A replica that has applied lost records installs a snapshot. Deleting it would be simpler, but it may still be listed as intact, and would then report an empty log. It also stops serving history and feed readers until then.

The files are text, so that an operator needs no tool to read them. They are counted from the directory, so the alarm outlives a restart and ends when they are removed.
