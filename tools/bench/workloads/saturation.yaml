# The highest rate of 70% gets and 30% puts: a closed loop on 100,000 keys with 512 random bytes.
name: saturation
duration: 30s
keyspaces:
  - name: item
    keys: 100000
    values: {size: 512, content: random}
    in_flight: 2048
    mix: {get: 70, put: 30}
