apiVersion: v2
name: tenure
description: A partitioned, replicated key-value store with locks, leases and a resumable change feed.
type: application
version: 0.3.0
appVersion: "0.3.0"
kubeVersion: ">=1.27.0-0"
