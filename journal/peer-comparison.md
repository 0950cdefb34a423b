# Comparing with other stores

The speed targets are ratios to other stores, so a badly driven peer would make Tenure look better than it is. The work
was mostly finding out why a peer was slow.

All figures are single runs of 3 s on twelve cores of a 32-core virtual machine, while builds and tests kept its load
average between 50 and 160. Servers got at most 4.8 of their six cores. Only large effects are trustworthy, and the
concurrency settings are the best of two or three tries, not optima. `--clients`, `--in-flight` and `--partitions`
repeat the search.

## Tenure

With 4,096 calls in flight, the 70/30 mix gave 566,000 and 636,000 operations/s; with 16,384 (chosen), 707,000 and 778,000. Larger
batches share syscalls. The other cases moved by at most 7%. These four runs had ten cores to themselves.

## Valkey

| Configuration | put/s | 70/30 per second |
| --- | --- | --- |
| `WAITAOF` per batch, 2 clients, 8,192 in flight (three runs) | 41,000 to 55,000 | 108,000 to 156,000 |
| The same with 4 clients and 32,768 in flight | 75,000 | 255,000 |
| `WAIT` and `WAITAOF` pipelined, 2 clients, 8,192 in flight | 89,000 | 255,000 |
| `WAITAOF` after the reply to `WAIT`, 4 clients, 32,768 in flight (chosen) | 108,000 | 326,000 |

With `WAITAOF` alone the servers were mostly idle and p99 was often just over a second. The likely cause is that a
replica reports its offsets before it syncs, and next in its one-second heartbeat. With both commands pipelined, one lock
run hung until the 30 s timeout; the cause was not found, and it has not recurred since they are sent separately.

## Oxia

- 0.18.0 declares Go 1.27. It was compiled with Go 1.26.8, with only that declaration changed.
- Going from one client with 16,384 calls in flight to two with 50,000 changed puts from 40,000 to 45,000/s, YCSB A from
  127,000 to 116,000 and C from 451,000 to 537,000. These are 27% to 41% of Oxia's published figures. It cost 35 µs of
  server CPU per operation of A, which would allow 170,000/s on six free cores.
- Six shards without notifications gave 42,000 puts/s, and three with them 29,000. Three without them gave 25,000 to
  40,000, so neither effect could be told from noise. Notifications are off where nobody reads them.
- After a pause, one server led all three shards. Each case now waits for balanced leaders. They had not
  returned 90 s after a pause, so the case that follows it starts a new cluster. A second namespace for
  notifications was dropped, because the balancer counts the leaders of all namespaces together.

## ZooKeeper

- Two commit workers and four network workers gave 20,000 puts/s and 29,000 mixed operations/s, at 136 and 106 µs of
  CPU each. No worker pools gave 27,000 and 56,000, at 97 and 52 µs.
- With the library's own reconnection, which sleeps up to a second per attempt, the stalls were 7.7 s (follower paused),
  18.5 s (leader paused) and 4.3 s (leader killed). Opening a new session at once gave 0.66, 15.9 and 3.0 s. An
  application that holds locks could not do this, but it measures the servers instead of the client.

## etcd

- Six clients with 1,024 calls in flight were no better than two with 2,048: 234 against 193 µs of CPU per put.
- At 5,000 operations/s a paused leader caused a 14 s stall, probably because retries of the backlog overloaded the
  survivors. The default rate during a fault is now 1,000/s.

## What the full comparison showed

[The results](earlier-figures.md#against-other-stores) corrected an assumption. The targets were sized for a Valkey of 125,000 puts/s
and 290,000 mixed operations/s. With `WAIT` before `WAITAOF` and 32,768 calls in flight it reached 171,000 and 467,000, and 210,000 lock
cycles/s, on 3.2 to 4 of its six cores. Ten times that many lock cycles would leave 2.9 µs of server CPU per cycle, for two records on
three replicas; Tenure takes 34 µs. Its puts were also slower here (183,000/s) than on an idle machine (277,000/s). They were
the first case after a cold start, on a shared disk; the two causes were not separated.

## Warm-up

That comparison warmed each case up for 2 s, which measured Tenure's compiler. Repeated for Valkey on an idle machine at 6adeb83, after
[the third round of optimization](throughput.md#third-round-locks-inserts-and-4096-partitions), with `--cores 0-19 --warmup-seconds 9 --seconds 4`, alternately:

| Case | Tenure | Valkey 9.1.0 | Ratio of medians |
| --- | --- | --- | --- |
| Puts, k/s | 287, 431, 462 | 167, 196, 201 | 2.2 |
| 70% gets, 30% puts, k/s | 740, 648, 819 | 437, 544, 617 | 1.36 |
| Lock cycles, k/s | 222, 224, 243 | 204, 184, 177 | 1.22 |
| One client's put, p50 in ms | 0.68, 0.66, 0.65 | 1.33, 1.33, 1.39 | 0.50 |

The first comparison (f91f794, 2 s of warm-up) had 145 to 205 k puts/s, 422 to 718 k mixed operations/s, 197 to 207 k with readers and 104 to 110 k lock
cycles/s. Its ratios to Valkey were 1.07 for puts, 1.23 for the mix and 0.50 for lock cycles.

## The command

- Each trial has its own generator process, so that no client library's threads or JIT profile carry over.
- The killed server is the last case, so no system needs restart logic.
- Most peers notify without values, which the generator's feed checks cannot verify. Their readers count changes
  instead, and the report warns when they fall behind, since the write rate alone would hide that.
