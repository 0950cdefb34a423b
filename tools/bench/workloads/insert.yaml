# Small writes of new keys. Run it with --skip-preload.
name: insert
clients: 4
keyspaces:
  - keys: 2000000000
    values: {size: 64, content: random}
    zipf: 0
    in_flight: 8192
    mix: {put: 100}
