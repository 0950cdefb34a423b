#!/usr/bin/env python3
"""Three nodes have the same retention_bytes, and have deleted history for it. One gets an unreadable sector in its journal, and restarts.
Both peers have all its keys, so it must be rebuilt without an operator.

Usage: bad_sector_waits_while_peers_limit_history.py CHECKOUT BASE_PORT [--control]. In the control the history stays below retention_bytes.
"""
from lib_faults import *

SECTOR_BYTES = 4096


def find_violation() -> str | None:
    retention_bytes = "1GiB" if IS_CONTROL else "2MiB"
    cluster = Cluster(uses_shim=True, node_options=[*SMALL_SEGMENTS, "--set", f"retention_bytes={retention_bytes}"]).start()
    for index in range(200):
        cluster.nodes[0].send_until_success("PUT", f"keys/key-{index}", os.urandom(40_000))
    time.sleep(3)
    node = cluster.nodes[2]
    node.terminate()
    paths = sorted(Path(node.name, "journal").glob("journal-*"))
    set_faults(node, *(f"r {2 * SECTOR_BYTES} {3 * SECTOR_BYTES} {path.relative_to(node.name)}" for path in paths))
    node.start()
    deadline = time.monotonic() + 45
    while time.monotonic() < deadline and not Path(node.name, "damaged").exists():
        time.sleep(0.2)
    print_warnings(node, 3)
    assert "repeats a failed read" in node.read_log(), "no read has failed"
    return None if Path(node.name, "damaged").exists() else f"after 45 s {node.name} still keeps its unreadable stores"


run_case(find_violation)
