# Reads at saturation.
name: get
clients: 4
keyspaces:
  - keys: 100000
    values: {size: 512, content: random}
    zipf: 0.99
    in_flight: 4096
    mix: {get: 100}
