# YCSB workload C.
name: ycsb-c
clients: 4
keyspaces:
  - keys: 1000000
    values: {size: 64, content: random}
    zipf: 1.1
    in_flight: 8192
    mix: {get: 100}
