#!/usr/bin/env python3
"""All nodes restart on their own disks while node-0 reaches the manager, but not the other two nodes. Those two have every record,
and reach each other and the manager, so every partition must serve again (B5, R7).

Usage: restart_beside_cut_off_node_blocks_partitions.py CHECKOUT BASE_PORT [--control]. The control has the same cut without the restart.
Uses the unchanged libraries of verification/known-issues/reserves.
"""
import time

from lib_cluster import IS_CONTROL, Cluster, find_hash_tag, log, run_case, wait_until

PARTITION_COUNT, TIMEOUT_SECONDS = 12, 35


def list_unavailable_partitions(cluster: Cluster) -> list[int]:
    return [partition for partition in range(PARTITION_COUNT)
            if cluster.nodes[1].send_request("PUT", f"keys/{find_hash_tag(partition, PARTITION_COUNT)}key", "value", timeout_seconds=2)[0] != 200]


def find_violation() -> str | None:
    cluster = Cluster(uses_proxies=True).start(PARTITION_COUNT)
    assert wait_until(lambda: not list_unavailable_partitions(cluster), 30), "the puts before the fault failed"
    restarted_nodes = [] if IS_CONTROL else cluster.nodes
    for node in restarted_nodes:
        node.process.kill()
    for node in restarted_nodes:
        node.process.wait()
    cluster.network.is_blocked = lambda source, target: "node-0" in (source, target) and bool({source, target} & {"node-1", "node-2"})
    time.sleep(1)
    for node in restarted_nodes:
        node.start()
    if wait_until(lambda: not list_unavailable_partitions(cluster), TIMEOUT_SECONDS):
        return None
    partitions = list_unavailable_partitions(cluster)
    log(cluster.get_status().get("problems"))
    cluster.network.isolate()
    assert wait_until(lambda: not list_unavailable_partitions(cluster), 30), "the puts after the cut failed"
    return f"partitions {partitions} refused puts for over {TIMEOUT_SECONDS} s, until the cut ended" if partitions else None


run_case(find_violation)
