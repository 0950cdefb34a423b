# Each page of an HTTP listing read a value of every partition

**Found** by a model tester who followed users' reports. With 4,096 partitions and values of 24 KB, a page of 1 MB took 97 MB from the nodes. On a link of 100 Mbit/s, Python's scan never returned a key.

**Cause.** Each page is a new merge, which needs every partition's first key. Nodes sent it with its value, unless that exceeded 64 KiB. A disconnection did not stop the merge.

**Fix.** A scan can limit the values of each partition's page, and gets only the key of a value beyond it. The fetches of one round of an HTTP listing share 2 MiB. When the merge reaches such a key,
it fetches the next 16 together. A value that is deferred twice gets a fetch of its own. A disconnection ends the merge. The same page now takes 2 MB.

**First attempt.** It took 10 MB. The merge still lowered its row limit to one for large rows, so each row caused a new round of 16.

**Cost.** With 4,096 partitions, values above 512 bytes need a round trip for every 16 rows. A node still reads the first row of each partition, and one of an earlier commit ignores the limit.
Java scans and prefix deletions are unchanged.

**Test.** `LimitedScanTest`.
