#!/usr/bin/env python3
"""A network partition separates a gateway and one of four nodes from the other servers, as the failure of a rack's uplink does.
A put succeeds on the other side. Within 30 s, an HTTP watch through the gateway must deliver it, or end so that its caller moves
(http-api.md#feed). In the control only the gateway is cut off.

Usage: streams_stall_on_gateway_cut_off_with_node.py CHECKOUT BASE_PORT [--control]
"""
from lib_cluster import *

TIMEOUT_SECONDS = 30


def find_violation() -> str | None:
    cluster = Cluster(node_count=4, uses_proxies=True).start(4)
    gateway = cluster.add_server("gateway").start()
    assert wait_until(gateway.is_ready, 30)
    connection = gateway.create_connection()
    write_request(connection, "GET", "watch?key=order")
    response = connection.getresponse()
    assert response.status == 200
    time.sleep(2)
    cluster.network.isolate(gateway, *([] if IS_CONTROL else [cluster.nodes[0]]))
    time.sleep(3)
    cluster.nodes[1].send_until_success("PUT", "keys/order", "shipped")
    deadline = time.monotonic() + TIMEOUT_SECONDS
    comment_count = 0
    for line in response:
        if b"shipped" in line or b'"error"' in line:
            log(line.decode().strip())
            return None
        comment_count += line.startswith(b":")
        if time.monotonic() > deadline:
            return (f"the watch sent {comment_count} heartbeats, but neither the put nor an error. /readyz of the gateway is "
                    f"{gateway.send_request('GET', '/readyz')[0]}, and that of the node {cluster.nodes[0].send_request('GET', '/readyz')[0]}. "
                    f"A get through the gateway gives {gateway.send_request('GET', 'keys/order')[0]}")
    return None


run_case(find_violation)
