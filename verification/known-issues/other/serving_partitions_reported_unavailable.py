#!/usr/bin/env python3
"""All nodes lose their links to the manager, but reach each other and serve writes.
The manager's metrics must not report partitions_unavailable, which means that partitions do not serve.

Usage: serving_partitions_reported_unavailable.py CHECKOUT BASE_PORT [--control]. The control cuts only one node's link.
"""
from lib_cluster import *


def find_violation() -> str | None:
    cluster = Cluster(uses_proxies=True).start()
    (manager,) = cluster.managers
    isolated_names = {node.name for node in (cluster.nodes[:1] if IS_CONTROL else cluster.nodes)}
    cluster.network.is_blocked = lambda source, target: manager.name in (source, target) and bool(isolated_names & {source, target})
    time.sleep(10)  # Excludes a transient report.
    deadline = time.monotonic() + 10
    while time.monotonic() < deadline:
        status, metrics = manager.send_request("GET", "/metrics")
        assert status == 200 and "tenure_problems" in metrics["text"], f"the manager's /metrics gave {status} without tenure_problems"
        problems = [line for line in metrics["text"].splitlines() if line.startswith("tenure_problems{") and float(line.split()[-1]) > 0]
        response = cluster.nodes[1].send_request("PUT", "keys/order", "new")
        assert response[0] == 200, f"the put gave {response}"
        if any("partitions_unavailable" in line for line in problems):
            return f"a put succeeds while the manager reports {problems}"
        time.sleep(1)
    return None


run_case(find_violation)
