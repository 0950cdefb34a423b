# Reads and writes at a fixed rate, for latency.
name: mixed-open
clients: 4
keyspaces:
  - keys: 100000
    values: {size: 512, content: random}
    zipf: 0.99
    rate: 205000
    mix: {get: 70, put: 30}
