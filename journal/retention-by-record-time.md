# Retention by each record's time

## The problem

Three disks were replaced in turn under a load of 30 MB per retention period, with `retention_bytes` of 40 MB. Cursors younger than `retention` then expired.

An archive file was dated by its creation, and files were deleted in order of creation. A rebuilt node thus kept a whole period of copied history for another
period. When that reached the byte limit, the first file to go was the first one copied. History is copied newest first, so that deleted all of it.
A learner that catches up from the log has the same fault: its backlog was dated by the journal segment that received it.

The simulator missed it because it accepts any expiry that a store has reported, and no storage test combined copied history with a byte limit.

## Options

| Option | Verdict |
| --- | --- |
| Date each file by its newest record, and delete by date | Not enough. Partitions are copied in turn, so a file holds one partition's whole window, and has the age of its newest record |
| Copy all partitions together, in order of time | Couples every transfer to the slowest, and does not cover a learner's backlog |
| Rewrite files to drop their expired records | Extra writes on a disk that is short of space |
| **Cut each segment and each buffer of copied history into files by age** | Chosen. A live segment stays one file once the archive is eight segments old |

A file spans about an eighth of the window, as a slowly filled segment already did. The window is the age of the oldest history at hand, up to `retention`.
With `retention` itself, a cluster that its byte limit holds to two hours would delete those in one step.

At the byte limit, a node now accepts copied history that is younger than its oldest file. Before, the partitions that it copied first took the whole limit.

`RetentionByRecordTimeTest` has the three cases. Each failed before the change. With a retention of 160 s and a limit of four thirds of it, the window now stays between 150 and 200 s.

## A freeze on the shared clock

A primary that resumes from a freeze stamps its next records before it hears the members' time. They were trimmed early by the freeze (seeds 18025146 and 17201565).

| Option | Verdict |
| --- | --- |
| Confirm the time before each write, as for a TTL | One more round trip for every write of a cluster that is being upgraded |
| Date every file by its arrival | Complete, but each rebuild restarts the retention of what it copies. A partition that moves daily would never trim by age |
| Date a record by the first one that is stamped some seconds later | It needs a bound on how long a primary writes without an answer, and the copy runs backward in chunks that lack that record |
| A marker record after each jump of the time | 0.2.0 cannot read a new kind of record |
| **Date by arrival only what a replica receives uncommitted** | Chosen. That is every member at the time of the write, for a freeze of any length. It needs no new format, and a backlog or copy keeps its age |

After a restart the whole journal counts as received uncommitted. A later copy still has only the timestamp, so the history shortens if none of the first members is left. No timestamp of the shared clock bounds a record's age from below, which is what record ages add.
