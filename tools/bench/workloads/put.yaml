# Durable writes at saturation.
name: put
clients: 4
keyspaces:
  - keys: 100000
    values: {size: 512, content: random}
    zipf: 0.99
    in_flight: 4096
    mix: {put: 100}
