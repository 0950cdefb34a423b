# The fleet after the changes to health, peers and placement

## Questions for 24 machines

One machine has no network delay, no machine that is slower than the others, no real power loss, and no room for 24 nodes with Vorhaven's data per node.
The faults last ran on a fleet at 81454e76, before heartbeats, the classifier, record ages, shared peer connections, pacing and placement by bytes.

1. Do real delays and starved machines still cause evictions, lost leases and feed lag, while calm and under `faults`?
2. Does placement by bytes rebuild a destroyed machine within 3 minutes, and finish a growth, with 3.3 GB of data per node?
3. After a power loss that drops unsynced writes, is every acknowledged write there, and when is latency calm?
4. Why does a loop wait for a CPU beside idle cores?

The smallest cluster that answers them is the example inventory: 12 servers, 3 spares, 6 workers and 3 readers. Only if they are clean does the full size follow.
