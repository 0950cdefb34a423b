# 1,000 waiters on one lock.
name: hot-lock
duration: 30s
jobs:
  in_flight: 1000
  contended_fraction: 1
  contended_locks: 1
  max_wait: 2m
