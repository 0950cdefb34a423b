# A fenced write could follow a write that the next holder had not seen

**The lead** came from the model of transactions across partitions (`T8/single-partition-write-is-weaker`):

1. A transaction puts `a` and `b`. Its record is uncommitted.
2. A put of `b`, fenced by a lock of another partition, is queued, and its grant is found current.
3. The lock passes on. The next holder gets `a`, and reads the old value from committed state.
4. Both writes commit. The get precedes the transaction, which precedes the fenced put. So that put took effect after a call of the next holder.

**It was real.** Three simulator scenarios in `FenceQueueTest` (`...ThatPrecedesFencedWrite...`) failed: the model's trace, the same with the transaction
still in the fence queue, and one that the model lacks. In that one the holder pipelines a plain put of its data and a fenced put of a marker, which R22 orders.
No checker had seen any of them, because each key's history is linearizable by itself.

## Options

| Option | Closes | Cost |
| --- | --- | --- |
| The model's rule: send the check once no earlier waiter or uncommitted record conflicts with the write | The first two scenarios. For the third it would have to wait for every pipelined write | The write stays queued for one more commit, and so do all calls behind it |
| Treat everything ahead of a queued fenced write as that write is treated: later calls do not bypass it, and reads wait for its commit | All three | While a fenced write is queued, the get of a key with an uncommitted write waits for that commit. It already did from the fenced write's append to its commit |

Both were built. The table has the calls completed in 2 s of simulated time, with one seed, in closed loops of 8 plain puts and 8 gets of one key.

| Fenced writers | Version | Plain puts | Gets | Fenced puts |
| --- | --- | --- | --- | --- |
| 1, same key | Before | 6,776 | 5,136 | 641 |
| | The model's rule | 6,552 | 4,424 | 552 |
| | Reads wait | 6,776 | 5,136 | 641 |
| 8, same key | Before | 6,752 | 5,144 | 5,136 |
| | The model's rule | 6,480 | 4,344 | 4,336 |
| | Reads wait | 6,752 | 5,144 | 5,136 |
| 1, another key | Before | 7,872 | 11,352 | 614 |
| | The model's rule | 8,016 | 11,456 | 614 |
| | Reads wait | 8,032 | 9,080 | 614 |

Neither is free. The second was chosen because it covers pipelines, and delays no write. Its worst case is the last row: gets of a key that is written without
pause, in a partition with remote fences without pause. A partition without a queued fenced write pays nothing under either.

A transaction across partitions still needs the model's rule, because its other partitions do not know that the write is queued.
