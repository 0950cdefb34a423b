# The factory workload's background mix at 1,200,000 operations/s, for GeneratorCapacity.
name: generator-capacity
warmup: 3s
duration: 8s
keyspaces:
  - keys: 1000000
    values: {size: 512, distribution: log_normal, max_size: 16KiB}
    rate: 1200000
    mix: {get: 75, put: 20, compare_and_set: 4, delete: 1}
