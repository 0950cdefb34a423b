#!/usr/bin/env python3
"""A gateway serves one HTTP call and is then idle while all three nodes are replaced by nodes at other addresses.
It follows the map for Java clients, so it must also serve HTTP, or else fail /readyz.

Usage: idle_gateway_http_misses_replaced_nodes.py CHECKOUT BASE_PORT [--control]. The control makes an HTTP call after each step.
"""
from lib_cluster import *


def find_violation() -> str | None:
    cluster = Cluster().start()
    gateway = cluster.add_server("gateway").start()
    gateway.send_until_success("PUT", "keys/order", "new")
    old_nodes = list(cluster.nodes)
    new_nodes = [cluster.add_server("node").start() for _ in old_nodes]
    assert wait_until(lambda: all(node.is_ready() for node in new_nodes), 40), "the new nodes are not ready"
    for node in old_nodes:
        check_result(cluster.run_command("node", "drain", node.name))
    for node in old_nodes:
        check_result(cluster.run_command("node", "drain", node.name, "--wait", "40s"))
    for node in old_nodes:
        if IS_CONTROL:
            gateway.send_until_success("GET", "keys/order")
        check_result(cluster.run_command("node", "remove", node.name))
        node.process.wait(20)
        log("removed", node.name)
    check_result(run_cli("get", "order", "--endpoints", gateway.address, timeout_seconds=40))
    if wait_until(lambda: gateway.send_request("GET", "keys/order", timeout_seconds=5)[0] == 200, 20) or not gateway.is_ready():
        return None
    return f"after 20 s /readyz is 200 and `tenure get` works, but an HTTP get gives {gateway.send_request('GET', 'keys/order')}"


run_case(find_violation)
