# The reference workload. At scale 1 it offers 350,000 operations/s:
# 3,600 lease renewals, 4,000 job cycles of 6 operations, and 322,400 background operations.
name: factory
scale: 0.01        # The defaults suit a development cluster: 3,500 operations/s
data_scale: 0.0001 # and 50 MB.
warmup: 10s
duration: 60s
clients: 4

keyspaces:
  - name: order
    keys: 912000000 # 500 GB at a mean of 36 + 512 bytes
    min_key_size: 24
    max_key_size: 48
    values: {size: 512, distribution: log_normal, max_size: 16KiB, content: json}
    zipf: 0.99
    rate: 322400
    mix: {get: 75, put: 20, compare_and_set: 4, delete: 1}

leases:
  workers: 12000
  period: 10s

jobs:
  rate: 4000
  keyspace: order
  locks: 100000
  period: 10s
  mean_hold: 50ms
  contended_fraction: 0.05
  contended_locks: 200
  abandon_fraction: 0.001

readers:
  - count: 60
    save_interval: 1s
