#!/usr/bin/env python3
"""Each of three nodes has one unreadable sector in its value log, under three different keys. Every key is intact on two replicas.
One of those keys is read once. Puts of another key must keep working. A node that exits is restarted, as by a supervisor.

Usage: rebuild_stops_peers_with_unreadable_sectors.py CHECKOUT BASE_PORT [--control]. In the control only the primary has such a sector.
"""
from lib_faults import *

SECTOR_BYTES = 4096


def add_unreadable_sector(node: Server, value: bytes) -> None:
    rules = []
    for path in Path(node.name, "state/values").glob("values-*"):
        if (offset := path.read_bytes().find(value[4000:4040])) >= 0:
            start = offset // SECTOR_BYTES * SECTOR_BYTES
            rules.append(f"r {start} {start + SECTOR_BYTES} {path.relative_to(node.name)}")
    assert rules, f"the value is not in the value log of {node.name}"
    log(node.name, rules)
    set_faults(node, *rules)


def measure_success_ratio(cluster: Cluster, duration_seconds: float) -> float:
    """Returns the share of the time in which puts succeeded within 0.5 s."""
    deadline, failed_seconds = time.monotonic() + duration_seconds, 0.0
    for node in itertools.cycle(cluster.nodes):
        if (start_time := time.monotonic()) > deadline:
            break
        if not node.is_running():
            node.start()
        status = node.send_request("PUT", "keys/other", b"value", timeout_seconds=0.5)[0]
        time.sleep(0.05)
        failed_seconds += 0 if status == 200 else time.monotonic() - start_time
    ratio = max(0.0, 1 - failed_seconds / duration_seconds)
    log(f"puts succeed {ratio:.0%} of the time; stops:", [node.read_log().count("stops serving") for node in cluster.nodes])
    return ratio


def find_violation() -> str | None:
    # The short retention stands for a cluster that is older than its retention, whose rebuilds need a snapshot.
    cluster = Cluster(uses_shim=True, node_options=[*SMALL_SEGMENTS, "--set", "retention=2s"]).start()
    values = [os.urandom(5000).hex().encode() for _ in range(400)]
    for index, value in enumerate(values):
        cluster.nodes[0].send_until_success("PUT", f"keys/key-{index}", value)
    time.sleep(3)
    for node in cluster.nodes:  # The restart empties the row caches.
        node.terminate()
    for node in cluster.nodes:
        node.start()
    cluster.wait_until_healthy()
    primary = cluster.find_primary()
    nodes = sorted(cluster.nodes, key=lambda node: node is not primary)
    for index, node in enumerate(nodes[:1 if IS_CONTROL else 3]):
        add_unreadable_sector(node, values[50 + 100 * index])
    assert measure_success_ratio(cluster, 6) > 0.2
    log("get:", nodes[1].send_request("GET", "keys/key-50")[0])
    ratios = [measure_success_ratio(cluster, 20) for _ in range(4)]
    partition = cluster.get_partition()
    log(partition)
    if max(ratios[2:]) < 0.6 and len(partition.get("in_sync", [])) < 3:
        return f"after 80 s {primary.name} is not rebuilt, its peers keep stopping, and puts succeed {ratios[-1]:.0%} of the time"
    return None


run_case(find_violation)
