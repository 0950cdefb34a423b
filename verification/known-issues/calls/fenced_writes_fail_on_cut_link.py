#!/usr/bin/env python3
"""The link between two primaries that share no partition is cut. Both partitions serve, so a write to one that is fenced by a
lock of the other must succeed within a few seconds (B5, L5, R3).

Usage: fenced_writes_fail_on_cut_link.py CHECKOUT PORT [--control]. The control leaves the link intact.
"""

import json
import time
import urllib.parse

from lib_history import ENDPOINTS, IS_CONTROL, create_tag, find_primary_index, run_case, run_cli, send_request
from lib_link import cut_link, start_proxied_cluster

NODE_COUNT, PARTITION_COUNT = 6, 2
OBSERVATION_SECONDS = 70  # Longer than rebuild_delay.


def find_violation() -> str | None:
    start_proxied_cluster(NODE_COUNT, PARTITION_COUNT)
    lock_index, key_index = find_primary_index(0), find_primary_index(1)
    caller_index = next(index for index in range(NODE_COUNT) if index not in (lock_index, key_index))
    lock_name = urllib.parse.quote(create_tag(0, PARTITION_COUNT) + "/lock", safe="")
    key_path = "keys/" + urllib.parse.quote(create_tag(1, PARTITION_COUNT) + "/state", safe="")
    token = send_request(caller_index, "POST", "locks/" + lock_name, {"ttl_ms": 600_000})[1]["token"]
    fenced_path = f"{key_path}?lock={lock_name}&token={token}"
    assert send_request(caller_index, "PUT", fenced_path, "before")[0] == 200

    if not IS_CONTROL:
        cut_link(lock_index, key_index)
    start_time = time.monotonic()
    while (response := send_request(caller_index, "PUT", fenced_path, "after"))[0] != 200:
        assert send_request(caller_index, "PUT", key_path, "unfenced")[0] == 200
        assert send_request(caller_index, "GET", f"grants/{lock_name}?token={token}")[0] == 200
        if time.monotonic() - start_time > OBSERVATION_SECONDS:
            break
    elapsed_seconds = time.monotonic() - start_time
    health = json.loads(run_cli("status", "--json", "--endpoints", ENDPOINTS).stdout)["health"]
    print(f"after {elapsed_seconds:.0f} s the fenced put got {response}; health is {health}")
    return "fenced puts fail although plain puts and token checks succeed" if elapsed_seconds > 15 else None


run_case(find_violation)
