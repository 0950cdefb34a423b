# Bursts of writes, with readers that are slow, stuck, backlogged or crashing beside healthy ones.
name: impaired-readers
duration: 30s
keyspaces:
  - name: event
    keys: 20000
    rate: 3000
    mix: {get: 40, put: 55, delete: 5}
jobs: {rate: 50, keyspace: event, locks: 2000, mean_hold: 20ms, contended_fraction: 0.2, contended_locks: 5}
phases:
  - {duration: 4s, rate_factor: 1}
  - {duration: 1s, rate_factor: 4}
readers:
  - {count: 4}
  - {count: 2, max_rate: 500}
  - {count: 2, pause_at: 5s, pause_for: 1h}
  - {count: 2, start_delay: 15s}
  - {count: 2, crash_interval: 2500ms}
