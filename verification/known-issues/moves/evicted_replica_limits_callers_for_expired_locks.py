#!/usr/bin/env python3
"""A caller takes locks up to its limit. The syncs of one secondary then hang, it is evicted, and all locks expire.
Another caller must then get locks that need a fifth of the memory (V4, B7).

Usage: evicted_replica_limits_callers_for_expired_locks.py CHECKOUT BASE_PORT [--control]. In the control no sync hangs.
"""
import time

from lib_cluster import IS_CONTROL, Cluster, Server, log, run_case

TTL_SECONDS, BATCH_LOCK_COUNT, EXPECTED_LOCK_COUNT = 30, 20, 2000


def acquire_locks(node: Server, prefix: str, name_length: int, max_lock_count: int) -> int:
    connection = node.create_connection()
    for lock_count in range(0, max_lock_count, BATCH_LOCK_COUNT):
        operations = [{"acquire": f"{{a}}{prefix}/{lock_count + index}/".ljust(name_length, "x"), "ttl_ms": TTL_SECONDS * 1000}
                      for index in range(BATCH_LOCK_COUNT)]
        status, body = node.send_request("POST", "transactions", {"operations": operations}, connection=connection)
        if status == 429:
            log(f"refused after {lock_count} locks:", body["message"])
            return lock_count
        assert status in (200, 503), body
    return max_lock_count


def find_violation() -> str | None:
    cluster = Cluster(3, node_options=["--set", "caller_memory_bytes=3MiB", "--set", "slow_peer_delay=1s"], uses_shim=True).start(1)
    primary = cluster.find_primary()
    acquire_locks(primary, "first", 900, 10_000)
    time.sleep(1)
    if not IS_CONTROL:
        next(node for node in cluster.nodes if node is not primary).set_control_field("syncs_blocked", 1)
    time.sleep(TTL_SECONDS + 15)
    assert not primary.send_until_success("GET", "locks")["locks"], "a lock has not expired"
    log("in sync:", cluster.get_partition()["in_sync"])
    lock_count = acquire_locks(primary, "second", 20, EXPECTED_LOCK_COUNT)
    return f"with no other lock held, a caller was refused after {lock_count} locks" if lock_count < EXPECTED_LOCK_COUNT else None


run_case(find_violation)
