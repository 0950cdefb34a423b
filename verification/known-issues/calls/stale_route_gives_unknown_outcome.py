#!/usr/bin/env python3
"""A new Java put whose first attempt goes to a deposed primary must be retried at the new one, which is healthy (A3, R3).

Usage: stale_route_gives_unknown_outcome.py CHECKOUT PORT [--control].
The put starts 110 s after the failover; in the control after 20 s.
"""

import os
import time
import urllib.parse

from lib_history import IS_CONTROL, create_tag, find_primary_index, read_java_verdict, run_case, send_request, start_java, wait_until
from lib_link import MANAGER_INDEX, cut_link, start_proxied_cluster

PARTITION_COUNT = 3


def find_violation() -> str | None:
    start_proxied_cluster(node_count=3, partition_count=PARTITION_COUNT)
    time.sleep(10)  # The primaries of a cluster that has just started may still move.
    partition = next(partition for partition in range(PARTITION_COUNT) if find_primary_index(partition) == 0)
    tag = create_tag(partition, PARTITION_COUNT)
    client = start_java("StaleRouteWrite.java", tag + "/state")
    assert wait_until(lambda: os.path.exists("idle"), 90), "the Java program did not start"
    assert find_primary_index(partition) == 0
    for index in (1, 2, MANAGER_INDEX):
        cut_link(0, index)
    time.sleep(5)

    # Other callers write, so the partition discards request ids of the new primary epoch after 100 s.
    end_time = time.monotonic() + (15 if IS_CONTROL else 105)
    while time.monotonic() < end_time:
        path = "keys/" + urllib.parse.quote(tag + "/other", safe="")
        assert send_request(1, "PUT", path, "x", {"Idempotency-Key": str(time.monotonic())})[0] == 200
        time.sleep(0.5)
    open("resume", "w").close()
    return read_java_verdict(client)


run_case(find_violation)
