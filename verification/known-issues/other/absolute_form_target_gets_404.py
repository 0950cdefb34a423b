#!/usr/bin/env python3
"""A request has an absolute-form target, as in `GET http://HOST/v1/keys/order`. A server must accept that form (RFC 9112, 3.2.2).

Usage: absolute_form_target_gets_404.py CHECKOUT BASE_PORT [--control]. The control uses the origin form.
"""
from lib_cluster import *


def find_violation() -> str | None:
    node = Cluster().start().nodes[0]
    node.send_until_success("PUT", "keys/order", "new")
    connection = node.create_connection()
    connection.request("GET", ("" if IS_CONTROL else f"http://127.0.0.1:{node.port + 500}") + "/v1/keys/order")
    status, body = read_response(connection)
    return None if status == 200 else f"the get of an existing key gave {status} {body}"


run_case(find_violation)
