#!/usr/bin/env python3
"""The principal `batch` takes locks, each on a new connection as curl does, in two partitions until it is refused in both.
The principal `shop` holds nothing, and must still get a lock and write in every partition (V4).

Usage: one_principal_exhausts_follower_share.py CHECKOUT BASE_PORT [--control]. In the control `batch` uses one partition.
"""
import time
import uuid

from lib_cluster import IS_CONTROL, Cluster, check_result, find_hash_tag, log, run_case, run_cli

PARTITION_COUNT, MAX_LOCK_COUNT = 12, 10_000


def create_headers(principal: str) -> dict[str, str]:
    check_result(run_cli("security", "role", principal, "--read", "{", "--write", "{", "--lock", "{", "--security-dir", "security"))
    token = check_result(run_cli("security", "token", principal, "--role", principal, "--security-dir", "security")).strip()
    return {"Authorization": "Bearer " + token}


def find_violation() -> str | None:
    check_result(run_cli("security", "init", "--security-dir", "security", "--hosts", "127.0.0.1"))
    batch_headers, shop_headers = create_headers("batch"), create_headers("shop")
    cluster = Cluster(4, node_options=["--security-dir", "security", "--set", "caller_memory_bytes=3MiB", "--set", "slow_peer_delay=1s"],
                      manager_options=["--security-dir", "security"])
    cluster.ca_file, cluster.client_options = "security/ca.pem", ["--ca-file", "security/ca.pem", "--certificate-file", "security/admin.pem"]
    cluster.start(PARTITION_COUNT)
    configs = [cluster.get_partition(partition) for partition in range(PARTITION_COUNT)]
    batch_configs = next([first, second] for first in configs for second in configs if second["primary"] not in first["in_sync"])
    for config in batch_configs[:1 if IS_CONTROL else 2]:
        primary, hash_tag = cluster.find_node(config["primary"]), find_hash_tag(config["partition"], PARTITION_COUNT)
        for index in range(MAX_LOCK_COUNT):
            status, body = primary.send_request("POST", "locks/" + f"{hash_tag}/{index}/".ljust(600, "x"), {"ttl_ms": 600_000}, batch_headers)
            if status == 429:
                break
            assert status in (200, 503), body
        log(f"batch got {index} locks on {config['in_sync']}, and then {body}")
    time.sleep(5)
    refused_partitions = []
    for config in configs:
        primary, hash_tag = cluster.find_node(config["primary"]), find_hash_tag(config["partition"], PARTITION_COUNT)
        lock_status, body = primary.send_request("POST", f"locks/{hash_tag}/shop", {"ttl_ms": 1000}, shop_headers)
        put_status = primary.send_request("PUT", f"keys/{hash_tag}/shop", b"value", {"Idempotency-Key": uuid.uuid4().hex, **shop_headers})[0]
        log(f"shop in partition {config['partition']} of {config['primary']}: lock {lock_status}, put {put_status}", body.get("message", ""))
        assert lock_status in (200, 429), body
        if lock_status == 429:
            refused_partitions.append(config["partition"])
    log(cluster.get_status()["health"])
    return f"shop holds nothing, and was refused in {len(refused_partitions)} of {PARTITION_COUNT} partitions" if refused_partitions else None


run_case(find_violation)
