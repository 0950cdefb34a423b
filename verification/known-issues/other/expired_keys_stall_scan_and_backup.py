#!/usr/bin/env python3
"""A million keys of one partition expire while its nodes are paused. A scan and a backup of the one remaining key must then succeed.
Their timeouts are short, so that a million keys suffice.

Usage: expired_keys_stall_scan_and_backup.py CHECKOUT BASE_PORT [--control]. The control waits until the keys have been removed.
"""
from lib_cluster import *

KEY_COUNT = 1_000_000
TTL_SECONDS = 60


def find_violation() -> str | None:
    cluster = Cluster().start()
    with open("keys.jsonl", "w") as file:
        for index in range(KEY_COUNT):
            print(json.dumps({"key": f"session/{index}", "value": "", "ttl_ms": 1000 * TTL_SECONDS}), file=file)
        print(json.dumps({"key": "session/last", "value": ""}), file=file)
    check_result(cluster.run_command("import", "keys.jsonl", "--timeout", "30s", timeout_seconds=200))
    for node in cluster.nodes:
        node.pause()
    time.sleep(TTL_SECONDS + 1)
    for node in cluster.nodes:
        node.resume()
    cluster.nodes[0].send_until_success("PUT", "keys/probe", "")
    time.sleep(60 if IS_CONTROL else 0)
    results = {"scan": cluster.run_command("scan", "session/", "--timeout", "1s"), "backup": cluster.run_command("backup", "backup", "--timeout", "2s")}
    for name, result in results.items():
        log(name, result.returncode, result.stdout[-200:], result.stderr[-300:])
    failed_names = [name for name, result in results.items() if result.returncode != 0]
    return f"timed out behind the expired keys: {failed_names}" if failed_names else None


run_case(find_violation)
