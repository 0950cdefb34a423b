# Unavailable partitions stalled the snapshot of the others

Found by a model tester of the connectors. With a tenth of 1,024 partitions unavailable, 15 to 28% of the other partitions' rows were still missing after 40 s.

**Cause.** A reader has 16 slots for pages, and the scan of an unavailable partition kept its slot for the call timeout. A page that waited for an unavailable log kept its slot for the whole outage.

**Fix.** If no scan is answered within the client's estimated response timeout, and no large frame is arriving, the pending scans give up their slots. A late page is dropped and read again if 16 others are waiting, so the
memory stays bounded. A page whose log no replica has served for 2 s is dropped too.
A short timeout on the scan would never complete a page on a slow link.

**Cost.** The available partitions still wait about 0.3 s for every 16 unavailable ones.

**Test.** `SnapshotOutageTest`.
