# The highest rate of uncontended acquires and releases.
name: lock-cycles
duration: 30s
jobs:
  in_flight: 1024
