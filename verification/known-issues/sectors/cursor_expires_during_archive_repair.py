#!/usr/bin/env python3
"""Each replica loses an archive file with other records, so every record is intact twice.
A reader that resumes while the nodes start must wait or be served, and must not be told that its history is gone.

Usage: cursor_expires_during_archive_repair.py CHECKOUT BASE_PORT [--control]. The control damages only two replicas.
"""
from lib_feed import *

PUT_COUNT = 200


def delete_file(node: Server, values: list[bytes], value_index: int) -> set[int]:
    """Deletes the archive file that holds values[value_index], and returns the indexes of that file's values."""
    for path in Path(node.name, "journal").glob("archive-*"):
        content = path.read_bytes()
        if values[value_index][1000:1020] in content:
            path.unlink()
            return {index for index, value in enumerate(values) if value[1000:1020] in content}
    raise AssertionError(f"value {value_index} is not archived on {node.name}")


def find_violation() -> str | None:
    # As with the defaults, the copy of one segment takes a second.
    cluster = Cluster(node_options=[*SMALL_SEGMENTS, "--set", "rebuild_bytes_per_second=1MiB"]).start()
    _, cursor, error = read_changes(cluster.nodes[0], "from=latest")
    assert not error
    values = [os.urandom(40_000) for _ in range(PUT_COUNT)]
    for index, value in enumerate(values):
        cluster.nodes[0].send_until_success("PUT", f"keys/key-{index}", value)
    time.sleep(3)
    for node in cluster.nodes:
        node.kill()
    damaged_sets = [delete_file(node, values, 20 + 55 * index) for index, node in enumerate(cluster.nodes[:2] if IS_CONTROL else cluster.nodes)]
    assert sum(map(len, damaged_sets)) == len(set().union(*damaged_sets)), "the damaged files share records"
    for node in cluster.nodes:
        node.start()
    expiry_times, deadline = [], time.monotonic() + 60
    while (result := read_changes(cluster.nodes[0], f"cursor={cursor}"))[2]:
        assert time.monotonic() < deadline, f"the cursor still fails: {result[2]}"
        if "cursor_expired" in result[2]:
            expiry_times.append(time.monotonic())
        time.sleep(0.05)
    assert len(result[0]) == PUT_COUNT
    if expiry_times:
        return f"{len(expiry_times)} reads within {expiry_times[-1] - expiry_times[0]:.1f} s got cursor_expired; the same cursor then delivered every change"
    return None


run_case(find_violation)
