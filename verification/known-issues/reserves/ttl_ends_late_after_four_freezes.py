#!/usr/bin/env python3
"""One replica is evicted while the other two are frozen, four times, and the primary is then killed. A key with a TTL of 110 s is written
before the second freeze, which takes 15 s. The evicted replica kept the time, so the key must end after 110 s under the next primary (L3).

Usage: ttl_ends_late_after_four_freezes.py CHECKOUT BASE_PORT [--control]. The control has three freezes.
"""
import time

from lib_cluster import IS_CONTROL, Cluster, Freeze, Server, log, run_case, wait_until

TTL_SECONDS, SHORT_FREEZE_SECONDS, FREEZE_SECONDS, MAX_DELAY_SECONDS = 110, 2, 15, 5


def evict_and_freeze(cluster: Cluster, evicted: Server, duration_seconds: float) -> None:
    members = [node for node in cluster.nodes if node is not evicted]
    for _ in range(2):
        time.sleep(0.2)
        members[0].send_until_success("PUT", "keys/other", "value")
    cluster.network.isolate(evicted)
    for _ in range(2):
        members[0].send_until_success("PUT", "keys/other", "value")
    time.sleep(1)
    freeze = Freeze(members, stops_clocks=True)
    time.sleep(duration_seconds)
    freeze.end()


def rejoin_replica(cluster: Cluster, evicted: Server) -> None:
    cluster.network.isolate()
    time.sleep(3)
    cluster.wait_until_healthy()
    assert cluster.find_primary() is not evicted, "the evicted replica became the primary"


def find_violation() -> str | None:
    cluster = Cluster(uses_proxies=True).start()
    first_primary = cluster.find_primary()
    evicted = next(node for node in cluster.nodes if node is not first_primary)
    evict_and_freeze(cluster, evicted, SHORT_FREEZE_SECONDS)
    rejoin_replica(cluster, evicted)
    cluster.find_primary().send_until_success("PUT", f"keys/job?ttl_ms={TTL_SECONDS * 1000}", "value")
    write_time = time.monotonic()
    evict_and_freeze(cluster, evicted, FREEZE_SECONDS)
    for _ in range(1 if IS_CONTROL else 2):
        rejoin_replica(cluster, evicted)
        primary = cluster.find_primary()
        evict_and_freeze(cluster, evicted, SHORT_FREEZE_SECONDS)
    primary.kill()
    cluster.network.isolate()
    survivor = next(node for node in cluster.nodes if node not in (primary, evicted))
    survivor.send_until_success("PUT", "keys/other", "value")
    assert time.monotonic() - write_time < TTL_SECONDS, "the freezes outlasted the TTL"
    assert wait_until(lambda: survivor.send_request("GET", "keys/job")[0] == 404, 130), "the key did not expire"
    delay_seconds = time.monotonic() - write_time - TTL_SECONDS
    log(f"delay_seconds={delay_seconds:.1f}", cluster.get_partition())
    return f"the key expired {delay_seconds:.1f} s after its TTL" if delay_seconds > MAX_DELAY_SECONDS else None


run_case(find_violation)
