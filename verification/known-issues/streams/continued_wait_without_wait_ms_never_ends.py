#!/usr/bin/env python3
"""An HTTP caller keeps its queue position with keep_queued, and continues with wait_id and wait_ms 0, the default. The holder releases.
The caller must get the grant, or learn that its wait has ended (H10). In the control the continued requests have wait_ms 500.

Usage: continued_wait_without_wait_ms_never_ends.py CHECKOUT BASE_PORT [--control]
"""
import uuid
from typing import Any

from lib_cluster import *


def send_write(node: Server, method: str, path: str, body: dict[str, Any] | None = None) -> tuple[int, dict[str, Any]]:
    return node.send_request(method, path, body, {"Tenure-Release-Secret": "0123456789abcdef", "Idempotency-Key": uuid.uuid4().hex})


def find_violation() -> str | None:
    node = Cluster().start().nodes[0]
    token = send_write(node, "POST", "locks/machine", {"ttl_ms": 60_000})[1]["token"]
    body = {"ttl_ms": 60_000, "keep_queued": True}
    status, response = send_write(node, "POST", "locks/machine", body | {"wait_ms": 500})
    assert status == 409 and "wait_id" in response, response
    assert send_write(node, "DELETE", f"locks/machine?token={token}")[0] == 200
    deadline = time.monotonic() + 8
    while "wait_id" in response and status == 409 and time.monotonic() < deadline:
        status, response = send_write(node, "POST", "locks/machine", body | {"wait_ms": 500 if IS_CONTROL else 0, "wait_id": response["wait_id"]})
        time.sleep(0.1)
    lock_status = node.send_request("GET", "locks/machine")[0]
    log(status, response, "status of the lock:", lock_status)
    return f"8 s after the release, the caller is still told to wait, and GET of the lock gives {lock_status}" if status == 409 and "wait_id" in response else None


run_case(find_violation)
