#!/usr/bin/env python3
"""A gateway is cut off together with the only manager and a node without replicas. The partition serves on the other side.
The gateway serves no get, so its /readyz must fail within 30 s.

Usage: gateway_stays_ready_beside_manager_leader.py CHECKOUT BASE_PORT [--control]. In the control the manager stays on the other side.
"""
from lib_cluster import *


def find_violation() -> str | None:
    cluster = Cluster(uses_proxies=True).start()
    spare_node = cluster.add_server("node").start()
    gateway = cluster.add_server("gateway").start()
    assert wait_until(lambda: spare_node.is_ready() and gateway.is_ready(), 60), "the new servers are not ready"
    gateway.send_until_success("PUT", "keys/key", "value")
    cluster.network.isolate(gateway, spare_node, *([] if IS_CONTROL else cluster.managers))
    if wait_until(lambda: gateway.send_request("GET", "/readyz")[0] == 503, 30):
        return None
    cluster.nodes[0].send_until_success("GET", "keys/key", timeout_seconds=10)
    status, body = gateway.send_request("GET", "keys/key", timeout_seconds=40)
    assert status != 200, "the gateway is not cut off from the partition"
    assert gateway.is_ready()
    return f"the gateway is ready although its get gave {status} {body}, while a node served that get"


run_case(find_violation)
