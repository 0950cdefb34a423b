#!/usr/bin/env python3
"""An HTTP waiter with a TTL of 10 minutes never reads its open connection, as when its machine dies. The holder then releases the lock.
The waiter never receives its grant, so another caller must get the lock within 20 s.

Usage: stopped_http_waiter_blocks_lock_for_its_period.py CHECKOUT BASE_PORT [--control]. The control closes the connection.
"""
from lib_cluster import *


def find_violation() -> str | None:
    cluster = Cluster().start()
    node = cluster.nodes[0]
    grant = node.send_until_success("POST", "locks/job", {"ttl_ms": 600_000})
    waiter = node.create_connection()
    waiter.request("POST", "/v1/locks/job", json.dumps({"ttl_ms": 600_000, "wait_ms": 60_000}), {"Content-Type": "application/json"})
    assert wait_until(lambda: node.send_request("GET", "locks/job")[1].get("waiters"), 30), node.send_request("GET", "locks/job")
    time.sleep(1)
    if IS_CONTROL:
        waiter.close()
    time.sleep(0.5)
    response = node.send_request("DELETE", f"locks/job?token={grant['token']}", headers={"Tenure-Release-Secret": grant["release_secret"]})
    assert response[0] == 200, f"the release gave {response}"
    status, body = node.send_request("POST", "locks/job", {"wait_ms": 20_000}, timeout_seconds=40)
    if status == 200:
        return None
    assert body["error"] == "lock_held", body
    state = node.send_request("GET", "locks/job")[1]
    assert state["token"] != grant["token"], "the first grant was not released"
    return f"after 20 s the stopped waiter has the lock: {state}"


run_case(find_violation)
