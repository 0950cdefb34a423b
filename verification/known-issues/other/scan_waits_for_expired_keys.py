#!/usr/bin/env python3
"""KEY_COUNT keys expire at once, because the clocks of all paused servers advance beyond their TTL.
Once the partition serves again, a scan of their prefix must return its one permanent key within MAX_SCAN_SECONDS.

Usage: scan_waits_for_expired_keys.py CHECKOUT BASE_PORT [--control]. The control scans a prefix without expired keys.
"""
from lib_cluster import *

KEY_COUNT = 300_000
MAX_SCAN_SECONDS = 5
TTL_SECONDS = 300


def find_violation() -> str | None:
    cluster = Cluster(uses_shim=True)
    cluster.uses_quick_compiler = False
    cluster.start()
    node = cluster.nodes[0]
    with open("keys.jsonl", "w") as file:
        file.writelines(json.dumps({"key": f"{{a}}/session/{index:07}", "value": "x", "ttl_ms": TTL_SECONDS * 1000}) + "\n" for index in range(KEY_COUNT))
    log(check_result(cluster.run_command("import", "keys.jsonl", timeout_seconds=70)))
    for prefix in ("session", "order"):
        node.send_until_success("PUT", f"keys/%7Ba%7D/{prefix}/permanent", "x")
    servers = cluster.managers + cluster.nodes
    for server in servers:
        server.process.send_signal(signal.SIGSTOP)
    for server in servers:
        server.pause()
        server.set_control_field("frozen_nanos", -(TTL_SECONDS + 10) * 10**9)
    for server in servers:
        server.resume()
    node.send_until_success("PUT", "keys/probe", "x", 20)
    start_time = time.monotonic()
    status, body = node.send_request("GET", f"keys?prefix=%7Ba%7D/{'order' if IS_CONTROL else 'session'}/", timeout_seconds=25)
    duration_seconds = time.monotonic() - start_time
    log(f"scan: {duration_seconds:.2f} s, {status} {str(body)[:300]}")
    assert status != 200 or json.dumps(body).count('"key"') == 1, "the keys have not expired"
    if duration_seconds > MAX_SCAN_SECONDS:
        return f"the scan took {duration_seconds:.1f} s and gave {status}"
    assert status == 200
    return None


run_case(find_violation)
