# The workload of 'tenure demo': job cycles, leases and feed readers, small enough for two cores.
name: demo
warmup: 4s
duration: 8s
clients: 2

keyspaces:
  - name: order
    keys: 500
    values: {size: 256}
    rate: 200
    mix: {get: 65, put: 25, compare_and_set: 8, delete: 2}

leases:
  workers: 30
  period: 10s

jobs:
  rate: 20
  keyspace: order
  locks: 100
  period: 5s
  mean_hold: 50ms
  contended_fraction: 0.2
  contended_locks: 3
  abandon_fraction: 0.03

readers:
  - count: 2
  - count: 1
    crash_interval: 2500ms
