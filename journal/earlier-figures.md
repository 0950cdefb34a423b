# Earlier figures

Measurements of earlier commits, with their commands. Most of those from "Against other stores" to "Overload" are of release 0.1.0 or its
predecessors, with small data and without TLS. [Performance](../docs/performance.md) has the current figures.

## The cost of confirmed reads

These are the ranges of three alternating runs of each commit, in the production shape with 0.5 GB of data, on an idle 32-core AMD EPYC virtual machine. The later commit also has other fixes.

```sh
bench/capacity --rates 17500 --duration 30 --warmup 45 --gigabytes 0.5 --set retention_bytes=2GiB
```

| Commit | `read_lease` | Get p99, ms | Put p99 | Fenced put in another partition, p99 | CPU per operation, µs |
| --- | --- | --- | --- | --- | --- |
| 6fa1a076 | 100ms | 2.7 to 4.0 | 7.6 to 9.5 | 10 to 14 | 38 to 41 |
| b033f069 | 0 | 6.6 to 7.6 | 8.5 to 9.9 | 13 to 16 | 38 to 39 |

## The production shape

Three nodes with two cores and 8 GiB each, TLS, 82 partitions and 10 GB of data, on a 32-core AMD EPYC virtual machine that ran nothing else.
**No rate that was tried meets the limit of 10 ms at p99.** The trials last 30 s instead of ten minutes, and retention is capped at 2 GiB.
Each cell is the range of three runs, alternated between the commits. The first run of each follows the preload, and the others a restart.

```sh
bench/capacity --rates 15000,25000 --warmup 20 --duration 30 --set retention_bytes=2GiB --data-dir kept
```

| Operations/s per core | Commit | Get p99, ms | Put p99, ms | Failed requests, warm-up included | CPU per operation, µs |
| --- | --- | --- | --- | --- | --- |
| 15,000, from a cold start | 0.1.0 | 20 to 7,930 | 53 to 7,963 | 0 to 365,920 | 59 to 60 |
| | `d868a29` | 12 to 242 | 27 to 7,471 | 0 to 71 | 58 to 63 |
| 25,000, afterwards | 0.1.0 | 23 to unbounded | 62 to unbounded | 0 to 731,250 | 37 to 46 |
| | `d868a29` | 17 to 35 | 36 to 153 | 0 | 36 to 38 |

At 25,000 the event loops take 15 to 17 µs, state reads 6 to 7, feed sockets 4 to 5, compaction up to 5 and the journal 2.5, against a total floor of 8.3.

## Against other stores

Tenure has at least five times the durable put and mixed throughput of etcd, ZooKeeper and Oxia. **It misses the targets of twice the best
peer, narrowly, and of ten times on lock cycles.** The best peer is Valkey, which has [weaker guarantees](../docs/peers.md#guarantees-as-configured).

Three servers of two cores each and a generator on ten, of a 32-core AMD EPYC virtual machine with one disk. Builds and
tests used its other 16 cores. Each cell is the range of three alternating trials, and each ratio compares
medians. [Peers](../docs/peers.md) has the method and the versions. No system gave a wrong answer.

At efa4656, for 4 s after a warm-up of 8 s:

| Case | Tenure | Valkey | Oxia | ZooKeeper | etcd | Target | Ratio | Met |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Puts, k/s | 296–452 | 119–202 | 53–68 | 39–47 | 27–31 | 2× the best | 1.93 | No |
| 70% gets, 30% puts, k/s | 878–1,020 | 395–521 | 146–184 | 88–96 | 42–47 | 2× the best | 1.73 | No |
| The same with 60 readers | 407–435 | 188–226 | 116–149 | 30–36 | 22–29 | 10× etcd | 18 | Yes |
| Lock cycles, k/s | 191–224 | 163–255 | 52–67 | 21–33 | 11–14 | 10× the best | 0.82 | No |
| One client's put, p50 in ms | 0.7–1.0 | 1.7–2.8 | 2.0–5.5 | 1.4–2.1 | 1.5–2.1 | Half the best | 0.60 | No |

The ratios to Valkey vary: [on an idle machine](peer-comparison.md) they were 2.2 for puts, 1.36 for the mix, 1.22 for lock cycles
and 0.50 for one put.

At f91f794, for 3 s (inserts: 16 s) after a warm-up of 2 s, in which the JIT of Tenure and ZooKeeper does not finish:

| Case | Tenure | Valkey | Oxia | ZooKeeper | etcd | Target | Ratio | Met |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 70% gets, 30% puts with put p99 ≤ 10 ms, k/s | 180–396 | No rate | 0.7–11 | 0–15 | 5.0–6.1 | 5× the best | 22 | Yes |
| Inserts, k/s | 142–154 | 289–323 | 76–81 | | | 2× Oxia | 1.86 | No |
| YCSB A, k/s | 540–629 | 527–757 | 169–193 | | | 2× Oxia | 3.5 | Yes |
| YCSB B, M/s | 1.32–1.69 | 1.42–1.69 | 0.62–0.65 | | | Above Oxia | 2.4 | Yes |
| YCSB C, M/s | 1.66–2.12 | 2.25–2.41 | 0.90–0.99 | | | Above Oxia | 2.1 | Yes |
| Stall, primary killed, ms | 91–104 | | 140–344 | 1,400–2,830 | 1,820–1,840 | | | |
| Stall, primary paused, ms | 498–522 | | 24,400 | 12,500–15,700 | 1,630–1,910 | | | |
| Stall, secondary paused, ms | 301–309 | | | 1,040–1,570 | 279–285 | | | |

![Put p99 against throughput for five stores](../docs/images/peer-latency.png)

- Valkey missed the 10 ms limit narrowly: its put p99 was 14 to 16 ms at about 115,000 operations/s.
- Only Tenure's and etcd's readers get values. Oxia's received 67% of the write rate, etcd's as little as 86%, and Tenure's 82% in one trial.
- The stalls are at 1,000 operations/s; [Failover stalls](#failover-stalls) has Tenure's under load, beside the targets.
- In one trial of inserts, 9,775 of Tenure's requests failed. Oxia stayed far below its published figures.
- Against a store that answers at once, the generator reached 1.9 M puts/s, 4.9 M mixed operations/s, 1.1 M lock cycles/s and
  9.0 M gets/s. With Tenure's client it used up to 8.7 of its ten cores, in YCSB C, which it may therefore limit.

Tenure's limit is one event loop per node, and for puts and inserts also the archive, RocksDB and garbage collection on the second core.
It spent 12.9 µs of server CPU per put, against Valkey's 16.6. Ten times Valkey's lock cycles would leave 2.5 µs of the six cores for a cycle's two
records on three replicas; both spend 17. [The roofline](roofline.md) has the bounds.

```sh
C='bench-peers/compare --peers PEERS --cores 0-15'
$C --output first --systems tenure,oxia,etcd,zookeeper,valkey --cases put,mixed,single-put,locks,readers --warmup-seconds 8 --seconds 4
$C --output second --systems tenure,oxia,etcd,zookeeper,valkey \
  --cases mixed-p99,ycsb-a,ycsb-b,ycsb-c,secondary-paused,primary-paused,primary-killed
$C --output inserts --systems tenure,oxia,valkey --cases insert --seconds 16
$C --output generator --systems noop --cases put,mixed,locks,ycsb-c --repeats 1
```

Lock cycles of 1c118828 ran at 147 to 163 thousand a second against Valkey's 207 to 273, on 19 cores of an Intel Xeon virtual machine.

## The main job on one machine

The target is 25,000 `factory` operations/s per server core, with the p99 of every operation type at most 10 ms, feed lag p99 at most
250 ms and no lost lease. **64 partitions meet it. 4,096 partitions miss it by under 1 ms,** and by more during a compaction soon after a start.

Three nodes and their managers share six cores and one disk of an idle 32-core AMD EPYC virtual machine; the generator has 18 cores and uses
seven to eight. The data is 500 MB and the rate 150,500/s, or 25,100 per core. Three runs of 35 s at 6adeb83, each on a new cluster, with no violation
and no failed request in the measured time:

| Partitions | Runs inside the limits | Worst type's p99, ms | Put p50 / p99, ms | Get p99, ms | Feed lag p99, ms | Worst second's p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 64 | **3** | 5.9 to 7.0 | 1.6 to 1.9 / 5.2 to 5.8 | 1.4 to 1.6 | 49 to 50 | 6 to 7 |
| 4,096 | 0 | 10.2 to 10.8 | 2.7 to 2.8 / 9.5 to 10.2 | 3.6 to 4.0 | 53 to 59 | 15 to 22 |

- Each run includes a checkpoint, but no compaction. Three runs with 4,096 partitions at 41cb073 began 12 s earlier, and included the preload's
  compaction and the end of JIT compilation. Their put p99 was 11, 41 and 270 ms.
- In two of the six warm-ups, a cold node refused requests.
- The worst type is the fenced put in another partition, which took several calls in this run. Other rates were not measured at this commit.

```sh
F='factory --data-scale 0.001 --scale 0.43 --duration 35'
taskset -c 0-23 bench/roofline "$F --ramp-up 10s --warmup 22"
taskset -c 0-23 bench/roofline --cluster='--partitions 4096' "$F --ramp-up 20s --warmup 34"
```

## Gain over the baseline

[The baseline](baseline.md) and 6adeb83, alternately, three runs of 6 s each, with their own generators and 4 GiB heaps. The machine is
of the same type. The next section's runs used its other 16 cores meanwhile, and the host delayed the first run of each commit most, which gave
every lowest figure. No run had a failed request or a violation.

| Workload | ae82009 | 6adeb83 | Ratio of medians |
| --- | --- | --- | --- |
| `mixed`, operations/s | 311,000 to 536,000 | 541,000 to 750,000 | 1.39 |
| The same, put p99 | 53 to 76 ms | 21 to 30 ms | 0.43 |
| `put`, operations/s | 181,000 to 227,000 | 183,000 to 325,000 | 1.11; the ranges overlap |
| The same, p99 | 62 to 69 ms | 26 to 54 ms | 0.77 |
| `lock`, cycles/s | 153,000 to 199,000 | 304,000 to 392,000 | 2.08 |

In the two slow `put` runs, the journal and the archive took 2.5 times their usual CPU; the cause was not isolated.
[The journal](throughput.md) has each change's own gain.

```sh
taskset -c 0-15 bench/roofline --tenure CHECKOUT/tenure --duration 6 'mixed --warmup 14' 'put --warmup 3' 'lock --warmup 8'
```

## Cost of TLS and HTTP

**The target, that TLS costs under 15%, is met in CPU time at the main job's rate, but not at saturation with 60 readers.** Each reader's
copy of the feed must be encrypted, and both of a node's cores are then busy.

6adeb83 on 16 cores of the same machine, 64 partitions, 50 MB, with the data on tmpfs. The variants alternated: three runs of the right
column and two of the left, whose first ran into the time limit of the measurement.

| | Plaintext | TLS |
| --- | --- | --- |
| `factory` at 150,500/s: server CPU per operation | 31.5 to 31.7 µs | 32.7 to 33.9 µs: 7% more |
| Put p50 | 1.7 to 1.9 ms | 2.1 to 5.8 ms |
| Put p99 | 8.0 to 16.6 ms | 10.0 to 32.5 ms |
| `mixed-readers` (60 readers, saturation), operations/s | 274,000 to 299,000 | 211,000 to 262,000: 26% less |
| Feed lag p99 | 80 to 88 ms | 130 to 173 ms |

At a fixed rate the event loop is busy either way and forms larger batches, so part of the cost appears as latency.

HTTP was measured at 05666f2, in the same way:

| `factory` at 3,500/s | Java client | HTTP |
| --- | --- | --- |
| Server CPU per operation, mostly fixed costs | 204 to 286 µs | 639 to 686 µs |
| Get p50 | 0.3 to 0.4 ms | 0.8 ms |
| Put p50 / p99 | 0.5 to 0.8 / 3.9 to 7.0 ms | 1.2 / 7.5 to 9.3 ms |
| Feed lag p99 | 119 to 120 ms | 121 to 122 ms |

The HTTP nodes were newer and still compiling. HTTP was not measured at the main job's rate; use the Java client for that.

```sh
export TMPDIR=/dev/shm
taskset -c 16-31 bench/roofline --warmup 4 --duration 6 --cluster=--secure \
  'factory --scale 0.43 --ramp-up 8s --warmup 20 --duration 10' mixed-readers     # and without --cluster
taskset -c 16-31 bench/roofline --duration 8 'factory --driver http --warmup 16'  # and without --driver
```

## Failover stalls

This section and "Other workloads" use [`bench/stress CASE`](../docs/benchmarking.md#overload-failures-and-extreme-workloads) on a
32-core AMD EPYC virtual machine, at 6adeb83 unless stated. No run found a violation.

A stall is the longest call of any type when one of three nodes fails at the peak, 150,500 `factory` operations/s on six server cores.
**The targets are missed: by at most 11% in two runs, and by more in a third,** in which the virtual CPUs waited for the host for 20% of their running time (the others: 0.1 and 12%).
No request failed, and no lease was lost.

| Case | Fault | Target, ms | Two runs, ms | The disturbed run | When the node returns |
| --- | --- | --- | --- | --- | --- |
| `kill-64` | Primary killed | 200 | 222, 209 | 291 | Under 100; disturbed, 310 |
| `silent-64` | Primary paused | 650 | 652, 689 | 1,620 | Under 100; disturbed, 487 |
| `secondary` | Secondary paused | 350 | 358, 360 | 345 | Under 100 |

```sh
taskset -c 0-23 bench/stress --case-cores 24 --scale 0.43 --warmup 27 kill-64 silent-64 secondary
```

The read lease and the two timeouts account for 100, 500 and 250 ms. The rest is [mostly CPU](failover-stalls.md): up to 41,000 delayed
calls arrive at once, while the JIT compiles the failover's code. In the 1,620 ms run the longest get took 794 ms, and the longest call was a
[fenced write outside its lock's partition](../docs/guarantees.md).

With 4,096 partitions on three nodes, at a third of that load and with ten cores, one run each gave 751 ms (`kill-4096`; 390 ms at the return) and
867 ms (`silent-4096`; 116 ms).

## Other workloads

Two cores per node and **one run each**, mostly of 10 s, with three cases at once on one disk. Unless stated, a closed loop keeps 4,096 operations in flight: 70% gets and 30% puts of
512 B, on 100,000 keys with Zipf 0.99 in 64 partitions. The p99 is the worst type's. No lease was lost, no replica was evicted, no node exceeded 2 GiB,
and requests failed only in `data-10x`.

| Case | Change | Operations/s | p99, ms | Notes |
| --- | --- | --- | --- | --- |
| `mixed-64` | None | 619,000 | 29 | |
| `mixed-4096` | 4,096 partitions | 287,000 | 73 | |
| `value-1MiB` | 1 MiB values, 16 in flight | 500 to 600 | 408 to 655 | Three runs at 7dcac36 |
| `hot-key` | One key | 758,000 | 28 | |
| `data-10x` | 1 KiB values, uniform, ten times the caches, and the page cache dropped every 100 ms | 33,300 | Infinite | **4,365 requests failed,** about 1%. A run at c1d7e72 beside a build had 19,000 operations/s and 20,534 failures. Its only error status was `OVERLOADED`: the node had too many unwritten changes |
| `sync-5ms` | Every sync takes 5 ms more | 584,000 | 42 | |
| `sockets-10000` | 10,002 connections, one call per client | 131,500 | 83 | |

The remaining cases and the idle nodes were measured at b6d5756, where `mixed-64` had 731,000 operations/s on another machine:

| Case | Change | Operations/s | p99, ms | Notes |
| --- | --- | --- | --- | --- |
| `value-16B` | 16 B values | 1,091,000 | 12 | |
| `uniform` | Uniform keys | 732,000 | 19 | |
| `waiters-1000` | 1,000 waiters on one lock | 1,600 | 4 | Without the wait for the lock |
| `expiry-10000` | 10,000 leases expire within 2 s | 50,000 offered | 5 | |
| `stuck-reader` | One of two readers stops | 100,000 offered | 109 | |
| `catch-up-1` | A reader is 20 s behind | 60,000 offered | 22 | Caught up within 1 s, over 20 times the write rate. Target: 3 times |
| `catch-up-60` | 60 readers are, three runs | 60,000 offered | 222 to 291 | Caught up in 11 to 12 s, 2.7 to 2.8 times the write rate |
| `bulk-load` | 2.5 million keys on one core per node | | | No allocation stall, eviction or failover |

An idle node should use under 3% of a core. After 3 minutes it used 1.7% with 82 replicas (`idle-82`) and 1.9% with 4,096 (`idle-4096`).
After 15 s, while the JIT still compiled, it used 3.3 and 3.9%.

`soak` ran `factory` at 26,300 operations/s on 1 GB for 30 minutes, once, at 05666f2, on eight cores that builds and tests also used. No request
failed, and there was no lost lease, eviction or failover. The worst type's p99 was 59 ms and the longest call took 260 ms. Retention
deleted 516 archive files. Latency shows no trend. Memory and disk use were still rising slowly at the end; [with small limits](memory-growth.md),
disk use and native memory level off within minutes.

| Three minutes up to minute | 3 | 9 | 15 | 21 | 30 |
| --- | --- | --- | --- | --- | --- |
| Median second's p99, ms | 18 | 25 | 26 | 29 | 16 |
| Median second's feed lag p99, ms | 128 | 131 | 129 | 131 | 124 |
| Largest node's resident memory, GiB | 2.21 | 2.23 | 2.26 | 2.26 | 2.28 |
| Disk per node, MiB | 1,120 | 1,204 | 1,362 | 1,339 | 1,453 |

## The state store and extreme workloads

[`bench/cliffs --duration 20`](../docs/benchmarking.md#extreme-workloads-below-capacity), **one run each** at 5c69cc2c, on a virtual machine with eight cores and one disk. Each node has two cores and
**2 GiB, a quarter of the production shape, with the data scaled alike** (`--memory-gib 1.5` for `data-4x*`). The generator has two cores.
The default is 75% gets and 25% puts of 512 B with Zipf 0.99, over TLS and without feed readers.

| Case | Keys | Capacity per second | Offered | Get p99, ms | Put p99, ms | Failed |
| --- | --- | --- | --- | --- | --- | --- |
| `data-4x`: four times the memory, before compression | 11.8 million | 168,000 | 134,400 | 59 | 69 | 0 |
| `data-4x-uniform` | 11.8 million | 58,400 | 46,700 | 594 | 610 | 0 |
| `partitions-4096` | 1 million | 171,300 | 137,000 | 307 | 322 | 0 |
| `inserts` | New | 134,300 | 107,500 | | 451 | 0 |
| `failover`: the 60 s after a node is killed | 4.7 million | 188,800 | 100,700 | 78 | 114 | 0 |
| `clients-2000`, limited by the generator | 1 million | 26,700 | 21,400 | 139 | 140 | 0 |
| `value-1MiB`, at 2890acfc, without a ramp | 512 | 536 | 429 | 23 | 46 | 0 |
| `light-load`, likewise; p50 is 1.2 and 4.2 ms | 39,000 | | 200 | 9 | 25 | 0 |
| `http`, without TLS; **it fell behind** | 1 million | 25,400 | 20,300 | 4,817 | 4,817 | 0 |
| `uniform` | 4.7 million | 262,900 | 210,300 | Infinite | Infinite | **418,824** |
| `value-16B` | 10.3 million | 389,400 | 311,500 | Infinite | Infinite | **3.4 million** |
| `value-16B` with `--cores-per-node 1` | 10.3 million | 148,900 | 119,200 | 28 | 51 | 0 |
| `http`, likewise | 1 million | 10,400 | 8,300 | 11 | 13 | 0 |

In the last two rows the generator has five cores, which suggests that it limited the runs of those cases on two. The cause in `uniform` is not known.

`bench/StoreProbe.java` measures one store. With 18 million rows of 512 B (5.2 GiB on disk), two cores and a cold page cache, it opened in 3.7 to 5.4 s
and scanned 165,000 to 206,000 rows/s in three runs. That excludes the journal's replay. With 200 million rows of 16 B, a heap limit of 4 GiB and so a
`state_memory_bytes` of 1,638 MiB, the process peaked at 1,333 MiB.

```sh
java -Xmx3276m -Xmn64m -XX:+UseSerialGC -cp "$(echo .tenure/build/*/lib)/*" bench/StoreProbe.java probe 18000000 512  # again to open and scan
```

## At scale

150 nodes carried `factory` at scale 1 with 500 GB and 12,000 separate clients, and no promise was violated. Most latency
targets were missed, and a lost zone and a growth by 20% cost leases. Each figure is from one run of commit ba4d385 unless it names
another. All but the last section are from real processes on separate machines.

| Target | Measured | Met |
| --- | --- | --- |
| Scale 1 with every p99 at most 20 ms | Get 104 ms, put 124 ms. No lower rate met it either | No |
| Feed lag p99 at most 250 ms | 358 ms; 163 ms at half the rate | No |
| One core and 4 GiB per node | A node used 0.50 cores and 2.3 GiB, of a share of two cores | Not run on one core |
| 1,000,000 operations/s inside the limits | 696,000 with a put p99 of 213 ms (05666f2). 1,389,000 with uniform keys and no readers, at 344 ms | No |
| No eviction or failover in 10 minutes | No failover, but 58 evictions in two bursts | No |
| A machine dies: no lease lost, no healthy connection reopened | None, also with the hottest partition's primary | Yes |
| The same: stall at most 1 s, p99 under twice the calm one | Up to 2.3 s. Put p99 rose from 128 to 338 ms, over all partitions | No |
| Three replicas within 3 minutes of a rebuild's start, p99 under twice the calm one | 150 of 164 replicas in 72 s, when the growth began. Put p99 rose from 128 to 174 ms | The end was not seen. The smaller chunks of c1d7e72 are slower, and no rebuild was timed with them |
| Serving within 30 s of a power loss | 28 s, and a minute more to clear the clients' backlog | Barely |
| A reader that is 10 minutes behind catches up at three times the write rate | 15 minutes in 80 s, at up to 15 times that rate | Yes |
| 85% of linear growth from 15 to 150 nodes | 50% (581d86e and 05666f2) | No |
| Managers under half a core at 1,000 nodes | 0.10 to 0.13 cores | Yes |

### The machines

| | |
| --- | --- |
| Machine | A virtual machine with 4 AMD EPYC cores, 16 GiB and 24 GiB of free disk. Speeds differ by up to a factor of two, and the hypervisor took up to 0.75 cores |
| Network | A tunnel in user space that runs on the machine's own cores. The least round trip is 3 ms. No TLS |
| Servers | 75 machines in three zones, each with two nodes and `memory: 8GiB`; five also ran a manager. 4,096 partitions, `retention: 15m`, `retention_bytes: 2GiB` |
| Generators | 40 machines with three shards each. Their clocks differed by 25 ms at the start. The two slowest were replaced after the calm run |
| Data | 912 million keys, loaded in about 490 s with the parallel collector and 10 s timeouts. 5.2 GiB of state per node |

```sh
tenure bench --scale 1 --data-scale 1 --skip-preload --clients 12000 --warmup 120s --ramp-up 90s --duration 600s \
  --shard $INDEX/120 --start-at $START --clock-error 100ms --history run --history-sample 0.001 --history-hot-keys 0
tenure bench merge collected && tenure check collected --clock-error 100ms
```

The histories have every lock and 0.1% of the keys. The hottest keys have only the generator's [own checks](../docs/benchmarking.md#checks).

### Ten minutes without a fault

| Operation | Per second | p50, ms | p90 | p99 | p99.9 |
| --- | --- | --- | --- | --- | --- |
| Get | 249,838 | 12 | 37 | 104 | 375 |
| Put | 64,495 | 25 | 55 | 124 | 389 |
| Compare-and-set | 12,899 | 23 | 51 | 111 | 362 |
| Delete | 3,227 | 25 | 55 | 125 | 387 |
| Lock acquire | 3,798 | 25 | 54 | 125 | 408 |
| Fenced put | 4,010 | 23 | 50 | 105 | 348 |
| Fenced put in another partition | 4,007 | 45 | 98 | 220 | 877 |
| Lock release | 4,003 | 24 | 51 | 109 | 326 |
| Lease renewal | 3,602 | 23 | 50 | 109 | 541 |
| Feed lag | 4,940,820 | 102 | 163 | 358 | 7,569 |

When the rate first reached its peak, one generator machine's network was congested for about 25 s. Its clients lost 406 leases, 240 of
them in the first 8 measured seconds, and no other client lost one. The last 590 s had no failed request and a longest wait of 4.7 s.
In the two bursts of evictions, one and three nodes were late with an acknowledgement.

The network limits latency. Separate clients cannot share packets, so a machine handled 31,000 packets/s. Its two nodes used 1.0 cores, while
2.5 were busy. With [relayed gets](hot-keys.md), no server handled more than 38,000 packets/s. The manager leader used 0.09 cores.

The run then lowered the rates in steps of 15 s, and kept all clients, leases and readers. The round trip is that of a 600 B TCP echo from an idle
machine to the servers. A put needs two round trips and a sync, and a fenced put in another partition at least one more.

| Operations/s | Round trip p50 / p99, ms | Get p99 | Put p99 | Fenced put in another partition, p99 | Feed lag p99 |
| --- | --- | --- | --- | --- | --- |
| 350,000 | 3.7 / 21 | 104 | 124 | 220 | 358 |
| 177,000 | 2.9 / 12 | 25 | 41 | 60 | 163 |
| 90,000 | 2.6 / 10 | 16 | 30 | 40 | 153 |
| 38,000 | 2.7 / 7.8 | 14 | 23 | 32 | 152 |
| 21,000 | 2.7 / 9.3 | 18 | 31 | 40 | 153 |
| 10,000 | 2.7 / 8.0 | 17 | 23 | 30 | 152 |
| 5,300 | 2.9 / 9.7 | 23 | 33 | 42 | 154 |

### Faults and growth

![Throughput, latency, degraded partitions and losses during the fault run](../docs/images/fault-run.png)

`bench/plot-timeline docs/images/fault-run.csv FILE` draws this. The 90 s before the first fault had a put p99 of 128 ms and a longest wait of 1.8 s.

| Fault | Longest wait | Leases lost | Connections reopened | Three replicas again |
| --- | --- | --- | --- | --- |
| A machine dies silently, and restarts after 12 s | 2.3 s | 0 | None until its return, then about 24,700 for its 24,000 | 13 s after the restart |
| A node pauses for 5 s | 1.3 s | 0 | Only the last of the above | 3 s after it resumed |
| A machine's disk has 20 operations/s for 15 s | 1.0 s | 0 | The same | 4 s after it recovered |
| The manager leader and its machine's two nodes are killed for 12 s | 2.2 s | 0 | None until their return, then at least 16,500 for their 24,000 | 11 s after the restart |
| One zone is cut off for 20 s | 17 s; over 30 s after its return | 731 | 88,000, including the last of the above | 5 s after its return for all but three partitions, and for good after 25 s |
| The machine with the hottest partition's primary is destroyed | 2.1 s; 2.2 s during the rebuild | 0 | About 400, mostly the last of the above | 150 of 164 replicas after 133 s, including the `rebuild_delay` of 60 s |
| 30 nodes are added to the remaining 148 | Over 30 s | 2,036 | 12,900 | 1,960 replicas moved in 364 s, of which the last 25 s had no load. Nodes then had 60 to 75 |

`tenure check` found no violation in 400,000 operations on keys, 6.1 million lock holds and 9.4 billion feed deliveries of both runs.
During the first three faults, a 61st reader on a machine of its own resumed from a cursor that was 15 minutes old. It read 1.1 to 1.6 million changes/s,
against 104,000 that were written, and had caught up after 80 s.

Two limits showed:

- **A congested machine recovers slowly.** A machine falls behind at 60,000 to 80,000 packets/s, and then retransmits thousands per second. Without
  a zone that happened to two servers and one generator. No partition was reported unavailable, but p99 stayed at seconds for 45 s, and 6,700 requests failed.
- **Copying replicas delays the nodes that hold them.** The rebuild and the growth caused 10,000 evictions and 24 failovers of running nodes. For the
  growth's first 200 s, put p99 was 518 ms and 86 requests failed. Four failovers in 3 s then congested two generator machines for 70 s, in which 24,800
  requests failed. That run sent chunks of 1 MiB, which [stall the JVM's allocations](scale.md#large-chunks-stall-the-collector).

Since c1d7e72, chunks have 120 KiB unless the partition is blocked. That was measured on a smaller cluster only: four nodes joined 18, on the same kind of
machine, with 184 partitions of 120 MB and `--scale 0.12 --data-scale 0.045 --clients 1440`. No request failed and no lease was lost in any of these runs.

| Chunk | Runs | Allocation stalls of event loops | Failovers | Evictions | p99 of the median second, ms | Duration, s |
| --- | --- | --- | --- | --- | --- | --- |
| 1 MiB | 2 | 17 and 34, up to 808 ms | 1 and 4 | 65 and 168 | 69 and 81 | 68 and 88 |
| 120 KiB | 3 | 0 | 0 | 13 to 23, all of new nodes | 44 to 62 | 131; two were not seen to end, after about 110 and 150 |

A new node still delayed calls by up to 2 s near the end of each growth. Each chunk takes a round trip, so a copy is slower between distant zones.

### Throughput

These runs raised the rate in steps of 8 to 10 s, with about one shared client per node. For `factory`, percentiles are medians
over seconds, and the table has each size's highest step with a put p99 under 250 ms.

| Nodes | Data | Commit | Operations/s | Get / put p99, ms | Per node | The next step |
| --- | --- | --- | --- | --- | --- | --- |
| 15 | 2.5 GB | 581d86e | 139,000 | 174 / 190 | 9,300 | 169,000 with a p99 of 1.2 s |
| 50 | 8.3 GB | 581d86e | 232,000 | 72 / 90 | 4,600 | The generators fell behind. An earlier run with larger heaps held 346,000 |
| 150 | 10 GB | 05666f2 | 696,000 | 148 / 213 | 4,600 | 871,000 with a put p99 of 494 ms and a feed lag of 2.7 s |

The same workload with uniform keys and no readers has nothing that takes a fixed share of the load. The 16 nodes had 1 GB and 12 clients, and ran
4933eff with a first version of ba4d385. The 150 had 10 GB and 120 clients.

| Offered per node | 16 nodes: operations/s | Put p99, ms | 150 nodes: operations/s | Put p99, ms | Failed |
| --- | --- | --- | --- | --- | --- |
| 2,300 | 37,000 | 38 | 349,000 | 62 | 0 |
| 4,700 | 75,000 | 68 | 696,000 | 154 | 0 |
| 9,300 | 148,000 | 72 | 1,389,000 | 344 | 0 |
| 14,000 | 222,000 | 87 | 2,076,000 | 623 | 0.002% |
| 18,700 | 296,000 | 194 | 2,718,000 | 1,139 | 0.04% |
| 23,300 | 370,000 | 108 | 3,368,000 | 2,097 | 0.3% |

Throughput then grows with the nodes, but latency does too, so the hottest key is not the only limit. A client's requests spread over nine times as
many connections, and share fewer packets: a server handled about 43,000 packets/s for 9,300 operations/s, and one of the small cluster 45,000 for 23,000. The 16 nodes did not saturate.

### Drain, rolling restart and power loss

All ran at scale 1, the last two on 10 GB.

| Event | Result |
| --- | --- |
| A node is drained, with 500 GB and 12,000 clients (8495394 with f1c7f8b and f91f794) | 81 replicas moved in 63 s, with no failed request |
| A rolling restart, one zone at a time, with 160 clients (05666f2) | 51 s. No failed request and no lost lease. Put p99 rose from 74 to 166 ms, and the longest wait was 5.2 s |
| Every server lost power and its unsynced writes, and restarted at once, with 12,000 clients | All nodes had registered after 22 s, and every partition served after 28 s, with no operator. Nothing acknowledged was lost, and `tenure check` found no violation. All leases expired. The generators' backlog took a further minute, in which many leases expired again; 2.5 million requests failed in all |

### 1,000 nodes and 16,384 partitions

```sh
taskset -c 20-23 verification/load-managers
```

The three managers are real processes. The nodes are simulated: they run the production manager link over TCP, hold no data, and
complete every join and handover at once. All shared four AMD EPYC cores of a busy machine, which limits the last three cases.
The ranges are of three runs at commit 86e5c74.

| Case | Time | Cores of the busiest manager |
| --- | --- | --- |
| No fault, for 20 s | | 0.10 to 0.13 |
| One node is killed and restarted per second, for 20 s | From the kill to the new map at every peer: medians of 13 to 20 ms, at most 199 | 0.27 to 0.32 |
| The leader is killed | 0.8 to 1.0 s until every node is linked to its successor | 1.1 to 1.4 |
| Every node restarts | 11.1 to 11.9 s until every partition has three replicas | 0.96 |
| Every node and every manager restarts | 17.8 to 20.0 s until the same | 1.1 to 1.3 |

A client's stall is timed with complete nodes and everything simulated, in virtual time: `LargeClusterTest` with
`-Dtenure.nodes=1000 -Dtenure.partitions=16384` and a 24 GiB heap, at the same commit. One client writes to every partition at once.

| Fault | Until every write is acknowledged | The test's limit |
| --- | --- | --- |
| None | 279 ms | |
| A node falls silent | 626 ms | 1 s |
| One zone of three loses power | 908 ms | 3 s |

## Overload

At 769bbec on eight cores, the calm p99 rose 3.8 to 7.2 times beside `greedy-puts`, and 4.8 to 12 times beside `flood`.
The following cases ran with `--scale 0.1`, or 35,000 operations/s, on nine cores each of an otherwise idle 32-core machine.
The three runs were alternated with the release.

| Case | Target | Result | Release 0.1.0 |
| --- | --- | --- | --- |
| `kill-64`: the stall | 200 ms | 196, 151, 127 | 149, 120, 154 |
| The longest call after that node's restart | 200 ms, no refusal | Under 100 ms; no failed call | The same |
| `recovery`: six times the rate for 10 s, one run | Calm within 10 s | 6 s | |
| `random-pauses`: some node pauses every second | No failed call | 0, 2,228 and 0 failed; otherwise p99 1.6 and 2.8 s | None failed; p99 2.2, 1.3 and 0.9 s |

The failures in `random-pauses` were `call_queue` refusals, whose rule has [changed since](admission.md#stalls). The changed rule had three runs only on a host that withheld about 30% of the CPU time:

| Case | Result |
| --- | --- |
| `random-pauses` | 481, 10,184 and 0 calls refused by the client's backlog; no lease lost |
| `recovery` | Calm after 4, 16 and 4 s |
| `kill-64` at 150,000 operations/s, two runs | Stall 378 and 321 ms; longest call after the restart 237 and 249 ms |

## The production shape at 76139054

By default every read is confirmed by the other replicas. **The next section was measured with `read_lease=100ms`,** as were other figures of commits before that default, so [their gets are faster](#the-cost-of-confirmed-reads).
These are the ranges of three runs in [the production shape](#the-production-shape-with-a-read-lease) with 0.5 GB of data, on an idle 32-core AMD EPYC virtual machine. No request failed and no lease was lost.

```sh
bench/capacity --rates 17500 --duration 30 --warmup 45 --gigabytes 0.5 --set retention_bytes=2GiB
```

| Commit | Operations/s | Get p99, ms | Put p99 | Fenced put in another partition, p99 | CPU per operation, µs |
| --- | --- | --- | --- | --- | --- |
| 76139054 | 105,000 | 9.3 to 15 | 13 to 18 | 18 to 25 | 39 to 42 |

**Writes missed the p99 limit of 10 ms in every run, and gets in one.** The median put p99 was a quarter higher than that of [0.2.0 in alternating runs](admission-by-time.md#the-production-shape-at-76139054); the ranges overlap.

## The production shape with a read lease

Three nodes with two cores and 8 GiB each, TLS, 82 partitions and 10 GB of data, on a 32-core AMD EPYC virtual machine that ran nothing else. Retention is capped at 2 GiB.
The limits are a p99 of 10 ms for every operation type and of 250 ms for feed lag, with no failed request or lost lease.
**The target is 40,000 operations/s per core, and 25,000 as a first step. The highest rate that stayed inside the limits is 17,500.**

```sh
bench/capacity --rates RATE --set retention_bytes=2GiB --data-dir kept
```

Each row is one run of ten minutes. No request failed, in a warm-up either, and no lease was lost. The slowest type is a fenced put in another partition.

| Per core | Commit | Get p99, ms | Put p50 / p99 | Slowest type's p99 | Feed lag p99 | CPU per operation, µs | Inside the limits |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 17,500, after a restart, with `--warmup 90` | 30bdd90b | 2.2 | 2.2 / 7.4 | 9.2 | 117 | 40 | Yes |
| 25,000 | 30bdd90b | 8.2 | 2.7 / 18 | 23 | 123 | 30 | No |

- In that run at 25,000, the hypervisor took CPU time in 107 of the 129 slow seconds. In eight of the ten minutes, the slowest type's p99 in the median second was 7 to 9 ms.
- At 25,000 the event loops take 18 µs, feed sockets 3.8, the journal 3.6, the archive 1.4 and the state store 2.1, against a total floor of 8.3. A loop is 90% busy at both rates,
  and forms [larger batches](loop-pacing.md#the-length-of-the-period) at the higher one.
- 36,000 per core was served with a put p99 of 483 ms, and 0.5% of the requests were refused. That was one run of 96 s on an earlier build.

Release 0.1.0 met the limits at no rate that was tried. These runs alternate with it at 25,000 per core, with `--duration 90`. The first run of 0.1.0, which includes its preload, was ended after 400 s.

| Build | Runs | Get p99, ms | Put p50 / p99 | Slowest type's p99 | CPU per operation, µs | Failed, with the warm-up |
| --- | --- | --- | --- | --- | --- | --- |
| 0.1.0 | 2 | 260 to 795 | 14 to 18 / 295 to 338 | 545 to 795 | 37 to 38 | 3,846 to 90,461 |
| c2b9e497 | 3 | 3.8 to 8.6 | 2.7 to 3.1 / 10 to 16 | 14 to 21 | 30 to 32 | 0 |

The host took no CPU time in them. In 51 of the 54 slow seconds of c2b9e497 an event loop was saturated, while 1.2 to 1.4 of the six cores were idle on average.

## The production shape at d88a2b3f

Three nodes with two cores and 8 GiB each, TLS, 82 partitions, 10 GB of data and confirmed reads, on a 32-core AMD EPYC virtual machine that ran nothing else. Retention is capped at 2 GiB.
The limits are a p99 of 10 ms for every operation type and of 250 ms for feed lag, with no failed request or lost lease.
**The target is 40,000 operations/s per core, and is missed. One trial met the limits at 25,000.**

```sh
bench/capacity --rates 25000,30000 --warmup 80 --duration 60 --set retention_bytes=2GiB
```

These are the three runs of d88a2b3f, with trials of 60 s instead of ten minutes. In two of them the hypervisor withheld much CPU time. No trial lost a lease.

| Per core | CPUs that the hypervisor took, of six | Get p99, ms | Put p50 / p99 | Remote fenced put p99 | Renewal p99 | Feed lag p99 | Failed calls | CPU per operation, µs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 25,000 | 0.00 | 4.5 | 2.4 / 6.5 | 6.8 | 7.3 | 147 | 0 | 31 |
| 30,000 | 0.00 | 5.7 | 2.7 / 8.4 | 8.6 | 10.4 | 160 | 0 | 26 |
| 25,000 | 0.37 | 1,786 | 19 / 242 | 202 | | 477 | 0 | 33 |
| 30,000 | 1.13 | | | | | 3,195 | 3.6 million | 39 |
| 25,000 | 0.36 | | | | | 1,024 | 3.0 million | 54 |

The third run timed out before its trial at 30,000. [The journal](event-loop.md#the-production-shape-after-the-second-poll) has 0.2.0 beside it.

The figures of commits before 0.2.0 in the following sections were measured with `read_lease=100ms`, so [their gets are faster](#the-cost-of-confirmed-reads).

## Other stores at 78eea72b

**Tenure misses the target of twice the best peer, Valkey, and meets that of three times Oxia for inserts.** Valkey has [weaker guarantees](../docs/peers.md#guarantees-as-configured).
Each cell is the range of three alternating trials without TLS, in thousands per second. [Peers](../docs/peers.md) has the method.

```sh
bench-peers/compare --peers PEERS --cores 0-23 --output results --systems tenure,valkey,oxia --cases put,mixed,locks,insert --warmup-seconds 8 --seconds 20
```

| Case | Tenure | Peer | Ratio of medians | Tenure's busy cores, of six |
| --- | --- | --- | --- | --- |
| Puts | 148 to 306 | Valkey: 152 to 210 | 1.08 | 2.9 to 4.1 |
| 70% gets, 30% puts | 630 to 705 | Valkey: 351 to 515 | 1.60 | 4.1 to 4.3 |
| Inserts | 380 to 426 | Valkey: 393 to 458 | 0.91 | 5.7 to 5.8 |
| Lock cycles | 182 to 224 | Valkey: 239 to 273 | 0.83 | Not recorded |
| Inserts, none failed | 272 to 320 | Oxia 0.17.1: 76 to 89 | 3.36 | 5.5 to 5.6 |

The first three rows are of 78eea72b on an idle AMD EPYC virtual machine. Lock cycles are of db356f13 on such a machine, in trials of 10 s. The last row is of 1c118828 on 13 cores of an Intel Xeon one. All servers share one disk.

## Extreme workloads

`bench/cliffs --duration 20 CASE` offers 80% of a workload's capacity, at which no request may fail. Nodes have two cores and 2 GiB. **One run each on a busy machine, so the rates are rough.**
[The other cases](#the-state-store-and-extreme-workloads) were measured at an earlier commit, and failed no request.

| Case | Generator's cores | Capacity per second | Get p99, ms | Put p99, ms | Failed |
| --- | --- | --- | --- | --- | --- |
| `uniform` | 8; 2 | 104,000; 98,000 | 754; 120 | 750; 62 | 0; 0 |
| `value-16B` | 8; 2 | 219,000; 172,000 | 35; 938 | 51; 946 | 0; 0 |
| `http`, without TLS | 8; 2 | 10,400; 15,900 | 967; 15,073 | 971; 15,073 | 0; 0 |

Over HTTP, the generator used all of its two cores and fell behind.

## Two hours

`bench/stress soak --scale 0.2 --case-cores 8` ran `factory` at 35,000 operations/s once, at f35e8462, with 1 GB of data and without TLS. From the tenth minute on, the largest heap after a collection
stayed at 562 to 606 MiB, resident memory at 1.82 GiB and a node's disk use at 1,414 to 1,496 MiB. The median second's p99 was 7 to 16 ms. Some gets were refused as overloaded; their number was not recorded.

## Gateways and watches

Three nodes, the [gateways](../docs/gateways.md) and the generators share 9 cores of an otherwise busy 32-core Intel Xeon virtual machine, with TLS, at `104522da`. A range is from three runs, any other figure from one, and no request failed.
[Sizing](../docs/sizing.md#gateways-and-clients) has a gateway's present cost per call and per client. `factory` runs at 8,800 operations/s from 300 clients. [The journal](gateway.md#three-ways) compares direct clients, gateways and forwarding by nodes.

| Command | Case | Result |
| --- | --- | --- |
| `bench/gateways direct`, `bench/gateways gateway` | Get p50 in `factory` without readers | 0.46 ms direct, 0.56 ms through a gateway |
| | A node's connections with 3,000 clients | 3,005 direct, 6 through a gateway |
| `bench/clients` | Clients that start at once | 1,920 direct in 3.3 s; 12,000 through gateways in 9.4 s |
| `bench/gateway-faults 4096` | Longest stall of a call; no lease is lost | 371 to 781 ms after a kill, 678 to 735 ms after a pause |
| | Feed lag p99 of 60 readers, each with 4,096 subscriptions to move | 1.2 s twice, and 12 s in a run that stalled before its first fault |

`bench/watchers PORT CLIENTS` adds 12,000 watchers on three gateways. Without them, the get p99 of `factory` is 3.1 to 14 ms.

| Watchers | Clients | Notification p99, ms | Get p99, ms |
| --- | --- | --- | --- |
| Of their own keys, with 1,200 puts/s | 900 | 2.1 to 15 | 14 to 193 |
| | 9,000 | 70 to 106 | 201 to 504 |
| Of one key, with 1 put/s | 900 | 206 to 330 | 25 to 84 |
| | 9,000 | 285 to 909 | 73 to 377 |

**On these cores the watches miss their targets:** a notification p99 of 10 ms for own keys (met in two runs with 900 clients) and 100 ms for one key, and a get p99 under 1.5 times that without watchers.
`factory` alone takes five of the cores. A gateway spends a fifth of a core on 3,000 clients that watch one key, and a socket write per watcher and change ([details](watches.md#on-nine-shared-cores)).

## Greedy clients before 0.2.0

Measured at 769bbec on a virtual machine with eight cores, with small data and without TLS; the cases with * at f898effb, on eight cores of a busy 32-core machine. The target: beside greedy clients, a calm client's p99 stays under three times
its calm value, and no lease of 1 s is lost. **In three runs of each case the calm client lost no lease and no call. The p99 target is missed beside bulk writes, a flood, and on a small heap.**

```sh
bench/stress greedy-gets large-gets greedy-puts large-puts flood backlog-60 small-heap
```

| Case | Greedy clients | Median second's p99 before, ms | During | Ratio | Longest call, ms |
| --- | --- | --- | --- | --- | --- |
| `greedy-gets` | 4, with 50,000 gets in flight each | 4.6 to 13.5 | 8.2 to 16.5 | 0.8 to 1.8 | 75 |
| `large-gets` | 200 read values of 1 MiB | 4.5 to 5.7 | 5.8 to 8.8 | 1.1 to 1.6 | 410 |
| `greedy-puts`* | 4, with 20,000 puts in flight each. One run had 43 evictions | 5.7 to 7.3 | 34 to 58 | 6.0 to 7.9 | 130 |
| `large-puts` | 200 write values of 1 MiB; the nodes share one disk | 2.8 to 11.3 | 43 to 151 | 10 to 17 | 1,925 |
| `flood`* | 6 ignore their window, and are refused 750,000 times a second | 4.8 to 6.0 | 58 to 63 | 9.7 to 13 | 105 |
| `backlog-60`* | 60 readers on one core open 40 s of backlog, at 4,500 puts/s | 13 to 17 | 6.4 to 17 | 0.4 to 1.3 | 72 |
| `small-heap` | As `large-gets`, with 100 values and heaps of 256 MiB | 4.1 to 14.2 | 7.3 to 164 | 1.8 to 12 | 782 |

Nodes with heaps of 1 GiB stayed within 1.3 GiB of resident memory. The following cases ran at f898effb on the same eight cores, the first three with `--scale 0.1`.

| Case | Runs | Target | Result |
| --- | --- | --- | --- |
| `random-pauses`: some node pauses every second | 3 | No failed call | None failed, and no lease was lost; p99 1.6, 2.1 and 3.4 s |
| `recovery`: six times the rate for 10 s | 1 | Calm within 10 s | 3 s |
| `kill-64` at 35,000 operations/s | 1 | 200 ms, no refusal | The kill stalled calls for 226 ms, which is a miss, and the restart for 107 ms. None failed |
| `catch-up-60`: 60 readers return at 60,000 operations/s | 1 | They catch up | Missed: still behind after 29 s, and 270,553 calls were refused by their client. Readers and writers shared one process on two cores |

## Beyond capacity on one CPU

Six nodes share one CPU of a 32-core machine, and complete about 11,000 operations/s. Measured at f941f987 in two runs, the second on a host that withheld much CPU time.
**No lease was lost and no replica evicted, but the p99 misses its target of 1 s.** [The journal](admission-by-time.md) has 0.2.0 beside it.

```sh
bench/saturation --scale 0.1 --warmup 28 11000:10 44000:60 5000:10 5000:5
```

| Offered per second | Completed | p99 of answered calls in the median second, s |
| --- | --- | --- |
| 11,000 | 10,773; 6,195 | 1.5; 3.8 |
| 44,000, for 60 s | 14,737; 6,976 | 1.3; 1.7 |
| 5,000, in the next 10 s | 6,248; 5,640 | 0.14; 0.69 |
