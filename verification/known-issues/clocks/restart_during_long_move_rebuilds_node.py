#!/usr/bin/env python3
"""A node has been receiving one large replica for over five times rebuild_delay. It is then restarted within rebuild_delay.
No replica that it had in sync may be assigned to another node because of that.

Usage: restart_during_long_move_rebuilds_node.py CHECKOUT BASE_PORT [--control]. The control restarts the node 10 s into the move.
"""
from concurrent.futures import ThreadPoolExecutor

from lib_cluster import *

REBUILD_DELAY_SECONDS = 12
PARTITION_COUNT = 8


def fetch_partitions(cluster: Cluster) -> list[dict]:
    with ThreadPoolExecutor(4) as executor:
        return list(executor.map(cluster.get_partition, range(PARTITION_COUNT)))


def find_violation() -> str | None:
    cluster = Cluster(node_count=5, manager_options=["--set", f"rebuild_delay={REBUILD_DELAY_SECONDS}s"],
                      node_options=["--set", "rebuild_bytes_per_second=256KiB"]).start(PARTITION_COUNT)
    for index in range(60):
        key = find_hash_tag(0, PARTITION_COUNT).replace("{", "%7B").replace("}", "%7D") + str(index)
        cluster.nodes[0].send_until_success("PUT", "keys/" + key, os.urandom(1_000_000))
    earlier_names = cluster.get_partition(0)["assigned"]
    check_result(cluster.run_command("node", "drain", earlier_names[2]))
    assert wait_until(lambda: len(cluster.get_partition(0)["assigned"]) > 3, 30)
    receiver = cluster.find_node(next(name for name in cluster.get_partition(0)["assigned"] if name not in earlier_names))
    time.sleep(10 if IS_CONTROL else 5 * REBUILD_DELAY_SECONDS + 12)
    before = fetch_partitions(cluster)
    assert receiver.name not in before[0]["in_sync"], "the move has completed"
    log(cluster.run_command("status").stdout)
    stop_time = time.monotonic()
    receiver.terminate()
    receiver.start()
    assert wait_until(receiver.is_ready, 30)
    down_seconds = time.monotonic() - stop_time
    assert down_seconds < REBUILD_DELAY_SECONDS - 1, f"the restart took {down_seconds:.1f} s"
    after = fetch_partitions(cluster)
    log(f"{receiver.name} restarted in {down_seconds:.1f} s")
    moved_count = 0
    for old, new in zip(before, after, strict=True):
        log(old["partition"], "in_sync", old["in_sync"], "assigned", old["assigned"], "->", new["assigned"])
        moved_count += receiver.name in old["in_sync"] and receiver.name in old["assigned"][:3] and receiver.name not in new["assigned"][:3]
    return f"a restart of {down_seconds:.0f} s moved {moved_count} in-sync replicas of {receiver.name}" if moved_count else None


run_case(find_violation)
