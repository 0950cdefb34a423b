# Lock sets, permits, lock groups and transactions across partitions. Run it with --history, and then `tenure check`.
name: dispatch
warmup: 2s
dispatchers: 8
