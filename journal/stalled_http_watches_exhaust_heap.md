# Stalled HTTP watches exhausted the heap

**Found** by a model tester of the input guards. 2,000 watches of one key stopped reading, the key got 1 to 3 MB of puts, and the
server exited.

**Cause.** The limit of 32 MiB on watch buffers applied per client, and an HTTP server has one client view per connection. Each
stalled watch kept over 1 MiB.

**Fix.** Watch buffers are also charged to the limit that a process's scans already share, an eighth of the heap. Above it, only a
watch whose consumer is waiting takes changes. The others leave their stream, and resume from the log.

**Rejected.** A separate limit. The limits of a gateway already add up to more than its heap.

**Cost.** Stalled watches make a process's scans use small pages until they are disconnected.

**Test.** `ReaderMemoryTest.limitsTheWatchesOfAllClientsTogether`.
