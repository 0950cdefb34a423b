# Watches, and an index of filters

12,000 workers each want to follow one key. As filtered feed readers they took a stream on every node, the 1,025th stream was refused without a word to its
reader, and every record was filtered and framed once per prefix. On 0.1.0, 1,000 such readers beside 50,000 puts/s delayed notifications by over 80 s.

## Design

The rejected options were reasoned about, not built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| The current value | The feed's snapshot: confirm an index, read by an ordinary call, subscribe. It takes four round trips, and brings cursors, epoch checks and the search of replicas unchanged | Subscribing first and dropping pushes up to the read's index saves two round trips, but leaves a position without an epoch, and a prefix's pages without a cursor |
| The index | A hash table of names, probed once per length that any prefix has, with an incremental hash | A trie takes an object per byte of every name |
| A slow watcher | Its stream ends or falls behind, and continues from the log | Stopping the socket would stop the client's calls. Keeping only the newest value skips changes |
| Catching up | One read per partition serves every watch that it reaches, through a temporary index | The feed's cache of frames is per filter, so each of 12,000 filters would scan the same records |
| An idle watch | It gets its position every 2 s | Otherwise it reads hours of log after a failover, or expires |
| A shared key | Watches of large groups have a queue of their own, and the two queues alternate | In one queue, a worker's own key waits behind 12,000 socket writes |

In `WatchRulesTest`, 300 watches that fail over need at most 30 reads of the log.

Feed readers with a prefix use the same index. Their frames then skip the records in between, and their positions are sent on a timer whose period grows with
the number of subscriptions. 1,500 such readers beside 20,000 puts/s got their notifications with a p99 of 110 ms and lost no lease, in one run on a machine with a load average of about 90.

## Wrong guesses

- **That a resumed watch never starts with a removal.** A cursor that was saved before the first batch is inside a snapshot, so it gets every removal since. The first version of `WatchMatchesLog` failed seed 28 for that.
- **That `FeedResumeTest` knew this rule.** It required every change after a key's first, also when that was a removal ahead of the key's page. A change of timing produced the case.

## Watchers with connections of their own

The first benchmark put 12,000 watchers on four clients and met every target. That flattered it: the cost is in the sockets. Single runs on eight cores, p99 in ms, during `factory` at 8,800 operations/s:

| Clients of the watchers | Get, no watcher | Get, own keys | Notification, own key | Get, shared key | Notification, shared key |
| --- | --- | --- | --- | --- | --- |
| 4, on one gateway | 8.2 to 15 | 14 | 1.4 | 8.1 | 22 |
| 9,000, on one gateway | 3.1 to 3.3 | 216 | 20 | 39 | 4,882 |
| 9,000, on three gateways, with half the probes | 4.1 to 4.9 | 21 | 5.2 | 55 | 189 |

An idle watcher probed its gateway every 300 ms, which is 30,000 round trips per second for 9,000 clients. It now does so every 600 ms, the longest interval that still moves it within a second.
The two changes of the last row were not measured apart. Relying on the 2 s positions alone would end the probes, but leave a watcher on a silent gateway for about 2.6 s; that was not built.

## Copies of a shared watch

A gateway copied each frame to all watchers before it began the next. A change therefore waited behind the position that is sent every 2 s, and a burst cost a socket write per frame and watcher.
Each watcher now has a list of unsent frames that one write carries. A push replaces an unsent position, positions alone go to 8 watchers per millisecond, and a loop iteration serves 8 watchers instead of 32.
These came from reading the code, and their gain was not measured.

## On nine shared cores

With the watchers in a process of their own, on 9 cores of a 32-core Intel Xeon machine at a load average near 40. [Earlier figures](earlier-figures.md#gateways-and-watches) has the results.
The first script measured own keys on cold servers and the baseline last; the nodes' compilers then took two cores. It now warms the servers first.

| Load by itself | Cores: generator | Gateways | Nodes |
| --- | --- | --- | --- |
| `factory` | 1.4 to 2.1 | 1.1 | 2.1 |
| 9,000 clients watch one key | 1.1 | 0.75 (their loops 0.55) | 0.2 |
| 9,000 clients watch their own keys, with 1,200 puts/s | 1.8 | 1.4 | 1.7 |

With `factory` and own keys together, each gateway's loop ran for 52% of the time and waited for a CPU for 41%, although the CPUs were 30% idle.

| Change | Effect, in single runs | Kept |
| --- | --- | --- |
| A change of a shared key takes about 64 iterations, instead of one per 8 watchers | Notification p99 fell from 6,062 ms to 285 to 909 ms. The script's warm-up changed too | Yes |
| Credentials are checked again in steps of 1 ms, and clients are counted as they come and go | They were 12% and 7% of a gateway's JFR samples, each in one periodic iteration. The gain is below the noise | Yes |
| The clients' ticks are aligned to 5 ms, to share wake-ups | Their loops took 1.65 cores instead of 1.67 | No |
| Each kind of process has its own CPUs | Get p99 is 64 ms with own keys, but 39 ms without: two CPUs are too few for the nodes, which flatters the ratio | No |

Not built: heartbeats from the gateway would by estimate halve its system calls for idle watchers, but would hide a one-way partition from a client whose calls get no answer.
Probing the node only after a missed position would save a round trip per watcher every 2 s, but add 1.2 s to a watch's stall when its primary falls silent.
