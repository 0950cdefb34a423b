# Every kind of fault, in an order that the seed selects. One round takes about five minutes.
nodes: 5
managers: 3
partitions: 64
workload: workloads/contended.yaml
duration: 10m

# Small limits make checkpoints, archiving, scrubs and rebuilds frequent.
settings:
  journal_segment_bytes: 2MiB
  checkpoint_interval: 3s
  row_cache_bytes: 4MiB
  state_memory_bytes: 64MiB
  scrub_interval: 30s
  rebuild_delay: 10s
  hot_key_gets_per_second: 0

random_gap: 3s
random_faults:
  - {type: kill, duration: 10s}
  - {type: kill, targets: [any-node, any-node]}
  - {type: kill, targets: [any-node, manager-leader]}
  - {type: kill, targets: [managers]}
  - {type: kill, targets: [all], duration: 1s}
  - {type: terminate}
  - {type: terminate, targets: [all], duration: 1s}
  - {type: pause, duration: 500ms}
  - {type: pause, duration: 5s}
  - {type: pause, targets: [manager-leader]}
  - {type: partition}
  - {type: partition, peers: [all]}
  - {type: partition, peers: [all], direction: inbound}
  - {type: partition, direction: outbound}
  - {type: partition, peers: [any-node]}
  - {type: partition, peers: [managers]}
  - {type: partition, peers: [clients], direction: outbound, duration: 8s}
  - {type: partition, targets: [any-node, any-node, manager-leader], peers: [all]}
  - {type: partition, targets: [manager-leader], direction: inbound}
  - {type: silent_death}
  - {type: silent_death, targets: [manager-leader]}
  - {type: power_loss}
  - {type: power_loss, targets: [any-node, any-node, any-manager]}
  - {type: power_loss, targets: [all], duration: 1s}
  - {type: slow_disk, sync_delay: 100ms, duration: 5s}
  - {type: slow_disk, sync_delay: 10s}
  - {type: slow_disk, targets: [manager-leader, any-node]}
  - {type: failed_sync}
  - {type: failed_sync, targets: [manager-leader, any-node]}
  - {type: full_disk, duration: 8s}
  - {type: full_disk, targets: [manager-leader]}
  - {type: wiped_disk}
  - {type: wiped_disk, targets: [any-manager]}
  - {type: old_disk}
  - {type: old_disk, targets: [any-node, any-manager]}
  - {type: corrupt_disk, duration: 8s}
  - {type: corrupt_disk, targets: [any-manager], duration: 1s}

final_faults:
  - {type: power_loss, targets: [all], duration: 1s}
