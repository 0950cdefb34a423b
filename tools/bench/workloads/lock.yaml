# Uncontended lock cycles at saturation. A cycle is two operations.
name: lock
jobs:
  in_flight: 2048
