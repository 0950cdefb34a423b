# A light load with many conflicts, expiries and reader restarts, so that every checker has evidence.
name: contended
warmup: 2s
clients: 4

keyspaces:
  - name: order
    keys: 5000
    values: {size: 512, distribution: log_normal, max_size: 16KiB}
    zipf: 0.99
    rate: 1500
    mix: {get: 50, put: 30, compare_and_set: 15, delete: 5}

leases:
  workers: 100
  period: 10s

jobs:
  rate: 50
  keyspace: order
  locks: 1000
  period: 3s
  max_wait: 10s
  mean_hold: 50ms
  contended_fraction: 0.2
  contended_locks: 5
  abandon_fraction: 0.1

dispatchers: 4

readers:
  - count: 2
    crash_interval: 2500ms
  - count: 2
  - count: 1
    start_delay: 60s
