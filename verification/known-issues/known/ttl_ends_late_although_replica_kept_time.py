#!/usr/bin/env python3
"""All three replicas store a key with a TTL of 15 s. One is then cut off and evicted, but keeps running. The other two are
frozen with their clocks for 20 s. When all serve again the TTL is over, so the key must be gone within 3 s.

Usage: ttl_ends_late_although_replica_kept_time.py CHECKOUT BASE_PORT [--control]. The control's clocks keep running.
"""
from lib_cluster import *


def find_violation():
    cluster = Cluster(uses_proxies=True).start()
    primary = cluster.find_primary()
    frozen_secondary, evicted = [node for node in cluster.nodes if node is not primary]
    primary.send_until_success("PUT", "keys/job?ttl_ms=15000", "value")
    put_time = time.monotonic()
    cluster.network.isolate(evicted)
    for _ in range(2):
        primary.send_until_success("PUT", "keys/other", "value")
    freeze = Freeze([primary, frozen_secondary], stops_clocks=not IS_CONTROL)
    time.sleep(20)
    cluster.network.isolate()
    freeze.end()
    primary.send_until_success("PUT", "keys/other", "value")
    serving_time = time.monotonic()
    assert wait_until(lambda: primary.send_request("GET", "keys/job")[0] == 404, 40)
    late_seconds = time.monotonic() - serving_time
    log(f"the key was gone {time.monotonic() - put_time:.1f} s after its put; {cluster.get_partition()}")
    if late_seconds > 3:
        return f"the TTL of 15 s lasted {time.monotonic() - put_time:.0f} s, of which the last {late_seconds:.0f} s were after the outage"


run_case(find_violation)
