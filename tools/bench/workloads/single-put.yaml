# The latency of one client that waits for each write.
name: single-put
clients: 1
keyspaces:
  - keys: 100000
    values: {size: 512, content: random}
    zipf: 0.99
    in_flight: 1
    mix: {put: 100}
