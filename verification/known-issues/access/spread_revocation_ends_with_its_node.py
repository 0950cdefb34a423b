#!/usr/bin/env python3
"""A token is revoked in the access file of node-0 only, and every node refuses it. Then node-0 is killed, and node-1 restarts.
With --manager the manager restarts instead of node-1. The token must stay refused. In the control node-0 keeps running.

Usage: spread_revocation_ends_with_its_node.py CHECKOUT BASE_PORT [--manager] [--control]
"""
from lib_cluster import *


def run_security(*arguments: str) -> str:
    return check_result(run_cli("security", *arguments, "--security-dir", "security")).strip()


def find_violation() -> str | None:
    run_security("init", "--hosts", "127.0.0.1")
    run_security("role", "orders", "--read", "order", "--write", "order")
    headers = {"Authorization": "Bearer " + run_security("token", "shop", "--role", "orders")}
    cluster = Cluster()
    cluster.ca_file, cluster.client_options = "security/ca.pem", ["--ca-file", "security/ca.pem", "--certificate-file", "security/admin.pem"]
    shutil.copytree("security", "stale-security")
    for server in cluster.managers + cluster.nodes:
        server.options = ["--security-dir", "security" if server is cluster.nodes[0] else "stale-security"]
    cluster.start()

    def send_puts() -> list[int]:
        return [node.send_request("PUT", "keys/order", "changed", headers)[0] for node in cluster.nodes[1:]]

    assert send_puts() == [200, 200]
    run_security("revoke", "--principal", "shop")
    assert wait_until(lambda: send_puts() == [401, 401], 15), "the revocation has not spread"
    if not IS_CONTROL:
        cluster.nodes[0].kill()
        time.sleep(3)
    restarted_server = cluster.managers[0] if "--manager" in sys.argv else cluster.nodes[1]
    restarted_server.terminate()
    restarted_server.start()
    assert wait_until(restarted_server.is_ready, 60)
    time.sleep(6)
    statuses = send_puts()
    log("puts through node-1 and node-2:", statuses)
    return f"the revoked token writes again: statuses {statuses}" if 200 in statuses else None


run_case(find_violation)
