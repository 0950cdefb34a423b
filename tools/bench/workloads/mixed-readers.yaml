# Reads and writes at saturation, with 60 feed readers.
name: mixed-readers
clients: 4
keyspaces:
  - keys: 100000
    values: {size: 512, content: random}
    zipf: 0.99
    in_flight: 1024
    mix: {get: 70, put: 30}
readers:
  - count: 60
