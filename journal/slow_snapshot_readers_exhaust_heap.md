# Slow snapshot readers exhausted the heap

**Found** by a model tester of the input guards. 25 HTTP readers of a snapshot with values of 1 MB, the documented limit, made a
gateway exit within 10 s.

**Cause.** The limit assumed 20 MiB per reader. But a reader kept 16 pages of up to 2 MiB in flight, and queued them on arrival on
top of its 16 MiB.

**Fix.** Each pending page counts as 2 MiB against the room in the reader's queue, and one is always allowed. A reader therefore
holds at most 18 MiB.

**Rejected.** Admitting fewer streams, which would leave a gateway with 10.

**Cost.** A reader fetches at most 8 pages at a time, so a snapshot of many small partitions takes more round trips. That was not
measured.

**Test.** `ReaderMemoryTest.countsPendingSnapshotPagesAgainstTheQueue`.
