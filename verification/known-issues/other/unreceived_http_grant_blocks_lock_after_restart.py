#!/usr/bin/env python3
"""An HTTP caller discards the reply to an acquisition with a TTL of 10 minutes, and all nodes restart.
Its retry under the same idempotency key must return a grant, or else the lock must be free within 15 s. The HTTP reference states this limit.

Usage: unreceived_http_grant_blocks_lock_after_restart.py CHECKOUT BASE_PORT [--control]. The control restarts no node.
"""
from lib_cluster import *


def find_violation() -> str | None:
    cluster = Cluster().start()
    node = cluster.nodes[0]
    headers = {"Idempotency-Key": os.urandom(16).hex(), "Tenure-First-Attempt-Ms": str(time.time_ns() // 1_000_000)}
    request = ("POST", "locks/job", {"ttl_ms": 600_000}, headers)
    assert node.send_request(*request)[0] == 200
    if not IS_CONTROL:
        cluster.kill()
        for server in cluster.managers + cluster.nodes:
            server.start()
        cluster.wait_until_healthy(50)
    status, body = node.send_request(*request)
    if status == 200:
        return None
    assert body["error"] == "outcome_unknown", body
    other_status, other_body = node.send_request("POST", "locks/job", {"wait_ms": 15_000}, timeout_seconds=30)
    if other_status == 200:
        return None
    assert other_body["error"] == "lock_held", other_body
    return f"the retry gave {status} {body}, and the lock is still held after 15 s"


run_case(find_violation)
