#!/usr/bin/env python3
"""An HTTP/1.0 caller reads the feed. The response must have no Transfer-Encoding, which HTTP/1.0 lacks (RFC 9112, 6.1).

Usage: http_1_0_feed_is_chunked.py CHECKOUT BASE_PORT [--control]. The control requests /healthz.
"""
import socket

from lib_cluster import *


def find_violation() -> str | None:
    node = Cluster().start().nodes[0]
    with socket.create_connection(("127.0.0.1", node.port + 500), timeout=15) as connection:
        connection.sendall(f"GET {'/healthz' if IS_CONTROL else '/v1/feed'} HTTP/1.0\r\nHost: 127.0.0.1\r\n\r\n".encode())
        response = http.client.HTTPResponse(connection)
        response.begin()
    assert response.status == 200, f"the status is {response.status}"
    encoding = response.getheader("Transfer-Encoding")
    return f"the response has Transfer-Encoding: {encoding}" if encoding else None


run_case(find_violation)
