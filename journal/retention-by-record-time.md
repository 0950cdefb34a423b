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
