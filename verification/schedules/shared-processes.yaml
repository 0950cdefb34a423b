# Three machines, each with two nodes in one process. It sets no limit on speed.
nodes: 6
nodes_per_process: 2
managers: 3
partitions: 32
workload: workloads/contended.yaml
bench_options: [--scale=0.2]
duration: 100s

timed_faults:
  - {at: 3s, type: kill, targets: [node-0], duration: 2s}
  - {at: 18s, type: pause, targets: [node-1], duration: 5s}
  - {at: 30s, type: power_loss, targets: [node-2], duration: 2s}
  - {at: 45s, type: failed_sync, targets: [node-0], duration: 3s}
  - {at: 60s, type: terminate, targets: [node-1], duration: 1s}
  - {at: 73s, type: partition, targets: ["primary:any-key"], peers: [all], duration: 3s}
  - {at: 85s, type: power_loss, targets: [all], duration: 100ms}
