#!/usr/bin/env python3
"""A lock of 25 s is granted and never renewed. One replica is cut off and evicted. The other two are frozen with their clocks
for 15 s, and the primary is then killed. The evicted replica kept the time, so the lock must end after 25 s (L3).

Usage: lock_ends_late_after_freeze_and_failover.py CHECKOUT BASE_PORT [--control]. The control's clocks keep running.
"""
import time

from lib_cluster import IS_CONTROL, Cluster, Freeze, log, run_case

TTL_SECONDS, FREEZE_SECONDS, MAX_DELAY_SECONDS = 25, 15, 5


def find_violation() -> str | None:
    cluster = Cluster(uses_proxies=True).start()
    primary = cluster.find_primary()
    frozen_secondary, evicted = [node for node in cluster.nodes if node is not primary]
    primary.send_until_success("POST", "locks/job", {"ttl_ms": TTL_SECONDS * 1000})
    grant_time = time.monotonic()
    for _ in range(2):
        time.sleep(0.2)
        primary.send_until_success("PUT", "keys/other", "value")
    cluster.network.isolate(evicted)
    for _ in range(2):
        primary.send_until_success("PUT", "keys/other", "value")
    time.sleep(1)
    freeze = Freeze([primary, frozen_secondary], stops_clocks=not IS_CONTROL)
    time.sleep(FREEZE_SECONDS)
    freeze.end()
    primary.kill()
    cluster.network.isolate()
    time.sleep(max(0, grant_time + TTL_SECONDS + 1 - time.monotonic()))
    frozen_secondary.send_until_success("POST", "locks/job", {})
    delay_seconds = time.monotonic() - grant_time - TTL_SECONDS
    log(f"delay_seconds={delay_seconds:.1f}", cluster.get_partition())
    return f"the lock was granted again {delay_seconds:.1f} s after its period" if delay_seconds > MAX_DELAY_SECONDS else None


run_case(find_violation)
