#!/usr/bin/env python3
"""A Java client's route to a partition is over 100 s out of date. The node on that route answers another call, and stops just
before a put. The put must be retried at the partition's primary (A3, R3).

Usage: stale_route_gives_unknown_outcome.py CHECKOUT PORT [--control]. In the control the route is 15 s out of date.
"""

import os
import time
import urllib.parse

from lib_history import (IS_CONTROL, create_tag, find_primary_index, kill_process, read_java_verdict, run_case, send_request, start_cluster,
                         start_java, start_node, wait_until)

PARTITION_COUNT = 6


def find_violation() -> str | None:
    nodes = start_cluster(partition_count=PARTITION_COUNT)
    time.sleep(10)  # The primaries of a cluster that has just started may still move.
    tags = [create_tag(partition, PARTITION_COUNT) for partition in range(PARTITION_COUNT) if find_primary_index(partition) == 0]
    client = start_java("StaleRouteWrite.java", tags[0] + "/state", tags[1] + "/state")
    assert wait_until(lambda: os.path.exists("idle"), 90), "the Java program did not start"
    kill_process(nodes[0])
    time.sleep(5)
    node = start_node(0)

    # Other callers write, so the partition discards request ids of the new primary epoch after 100 s.
    end_time = time.monotonic() + (10 if IS_CONTROL else 115)
    while time.monotonic() < end_time:
        path = "keys/" + urllib.parse.quote(tags[0] + "/other", safe="")
        assert send_request(1, "PUT", path, "x", {"Idempotency-Key": str(time.monotonic())})[0] == 200
        time.sleep(0.5)
    with open("resume.tmp", "w") as file:
        file.write(str(node.pid))
    os.rename("resume.tmp", "resume")
    return read_java_verdict(client)


run_case(find_violation)
