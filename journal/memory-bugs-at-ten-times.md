# The fixed memory bugs at ten times their size

A model fixer enlarged the testers' scripts, and ran each once under its original heap. All processes shared three busy cores, and each could open 20,000 files.

| Bug | Size | Result |
| --- | --- | --- |
| [Short headers](many_short_headers_exhaust_heap.md) | 3 rounds of 4,000 connections to a gateway, of which over 2,000 sent their headers | No exit |
| [Stalled HTTP watches](stalled_http_watches_exhaust_heap.md) | 19,900 on a gateway | No exit. It accepted 4,687 |
| [Slow snapshot readers](slow_snapshot_readers_exhaust_heap.md) | 600 on a gateway | No exit. It accepted 25 |
| [Watches and renewals](http_watches_lock_out_renewals.md) | 5,200 on each node | The other principal kept its lock |
| [Uploads](http_uploads_block_other_principals.md) | 90 | No request of the other principal was refused |
| [Unread claims](unread_claims_exhaust_memory.md) | 15,000 | 1,087 MiB resident, and other clients were served. 10,313 claims got 429, and 4,636 got 504 |
| [Release of watched keys](release_of_watched_keys_stalls_replicas.md) | 120,000 watches | No lock was lost. The commit took 2.8 s, and the manager marked a node as down 4 times |
| [Stalled feed readers](stalled_feed_readers_exhaust_memory.md), at a node | 7,000 | No exit. But another principal's later transactions of 4 MB got 429, as one does with 700 readers |
| The same through a gateway | 7,000 and 3,500 | No result: one Java process did not get that many readers open |
