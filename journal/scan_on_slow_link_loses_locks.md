# A scan on a slow link cost a client its locks

Found by a model tester who followed up user-style reports. A scan of 20 MB over 4 Mbit/s made a Java client lose up to 8 of 8 locks, and returned no row in 20 s.

**Cause.** A page of 1 MiB takes 2 s to arrive, and the client saw only complete frames. So the link looked silent. The renewal never reached the test for bulk data, which came after the test for suspicion,
and the client closed the connection or changed its gateway in the middle of the page.

**Fix.** A connection reports the bytes of its incomplete frame. Growth between two ticks is a sign of life, and counts as bulk data. While a gateway's connection receives such a frame, the silence of its other channels
is not counted. The test for bulk data now comes first.

Only one frame that outlasts a whole tick has this effect. Otherwise steady traffic through a gateway would hide a failed node.

**Cost.** A failed node is suspected later while such a frame arrives.

**Test.** `BulkDataTest`.
