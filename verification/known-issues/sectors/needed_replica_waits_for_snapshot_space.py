#!/usr/bin/env python3
"""A node with 45 MiB free has missed 7 MiB of a partition of 80 MiB. When another member is killed, the partition must serve within 8 s.

Usage: needed_replica_waits_for_snapshot_space.py CHECKOUT BASE_PORT [--control]. In the control the node has missed 1 MiB.
"""
from lib_cluster import *
from lib_disk import fill_disk, mount_tmpfs

VALUE_BYTES = 512 << 10


def find_violation() -> str | None:
    cluster = Cluster(node_options=["--set", "disk_reserve_bytes=200MiB", "--set", "checkpoint_interval=1s"])
    first, second, small = cluster.nodes
    mount_tmpfs(small.name, 1024)
    cluster.start()
    for index in range(160):
        first.send_until_success("PUT", f"keys/key-{index}", os.urandom(VALUE_BYTES))
    # The second call takes the space that the deletion of history has freed.
    for _ in range(2):
        fill_disk(small.name, 45)
        time.sleep(6)
    for index in range(2 if IS_CONTROL else 14):
        first.send_until_success("PUT", f"keys/key-{index}", os.urandom(VALUE_BYTES))
    second.kill()
    start_time = time.monotonic()
    while (elapsed_seconds := time.monotonic() - start_time) < 40 and first.send_request("DELETE", "keys/absent", timeout_seconds=1)[0] not in (200, 204, 404):
        time.sleep(0.1)
    log(f"blocked for {elapsed_seconds:.1f} s", cluster.get_partition())
    return f"the partition was blocked for {elapsed_seconds:.0f} s" if elapsed_seconds > 8 else None


run_case(find_violation)
