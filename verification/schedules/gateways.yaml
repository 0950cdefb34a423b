# The reference load through two gateways, one of which fails at a time. No client may notice.
nodes: 3
managers: 3
gateways: 2
partitions: 64
workload: factory
bench_options: [--scale=0.02, --data-scale=0.0001]
duration: 70s

timed_faults:
  - {at: 10s, type: kill, targets: [gateway-0], duration: 3s}
  - {at: 20s, type: silent_death, targets: [gateway-1], duration: 3s}
  - {at: 30s, type: pause, targets: [gateway-0], duration: 12s}
  - {at: 48s, type: partition, targets: [gateway-1], peers: [nodes], duration: 5s}
  - {at: 60s, type: terminate, targets: [gateway-0], duration: 1s}

max_stall: 1s
max_leases_lost: 0
max_failed_requests: 0
