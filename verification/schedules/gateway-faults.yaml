# Faults of gateways and of the nodes behind them, in an order that the seed selects, with the audit.
nodes: 3
managers: 3
gateways: 2
partitions: 64
audit: true
workload: workloads/contended.yaml
duration: 5m

random_gap: 3s
random_faults:
  - {type: kill, targets: [any-gateway]}
  - {type: kill, targets: [gateways]}
  - {type: terminate, targets: [any-gateway]}
  - {type: pause, targets: [any-gateway], duration: 8s}
  - {type: silent_death, targets: [any-gateway]}
  - {type: partition, targets: [any-gateway], peers: [any-node]}
  - {type: partition, targets: [any-gateway], peers: [clients], direction: outbound}
  - {type: kill, targets: [any-node, any-gateway]}
  - {type: pause, targets: [any-node, any-gateway]}
  - {type: kill, targets: [nodes], duration: 1s}
