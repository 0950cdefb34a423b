#!/usr/bin/env python3
"""One archive file is lost on each replica, each time a file with other records.
Every record is intact on two replicas, so a cursor from before the writes must still deliver every change.

Usage: missing_archive_files_lose_history.py CHECKOUT BASE_PORT [--control]. The control damages only two replicas.
"""
from pathlib import Path

from lib_cluster import *

PUT_COUNT = 200


def delete_file(node: Server, values: list[bytes], value_index: int) -> set[int]:
    """Deletes the archive file that holds values[value_index], and returns the indexes of that file's values."""
    for path in Path(node.name, "journal").glob("archive-*"):
        content = path.read_bytes()
        if values[value_index][1000:1020] in content:
            path.unlink()
            return {index for index, value in enumerate(values) if value[1000:1020] in content}
    raise AssertionError(f"value {value_index} is not archived on {node.name}")


def read_feed(cluster: Cluster, *options: str) -> tuple[int, int]:
    """Returns the exit code and the number of changes."""
    Path("output").write_text("")
    result = cluster.run_command("feed", "--json", "--until-caught-up", *options, "--exec", "cut -c1-80 >>output", timeout_seconds=40)
    change_count = len(Path("output").read_text().splitlines())
    log(f"feed {options}: exit code {result.returncode}, {change_count} changes", result.stderr.strip()[-300:])
    return result.returncode, change_count


def find_violation() -> str | None:
    cluster = Cluster(node_options=["--set", "checkpoint_interval=500ms", "--set", "journal_segment_bytes=1MiB"]).start()
    assert read_feed(cluster, "--cursor-file", "first-cursor") == (0, 0)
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
    cluster.wait_until_healthy(45)
    for _ in range(4):
        time.sleep(5)
        shutil.copy("first-cursor", "cursor")
        if read_feed(cluster, "--cursor-file", "cursor") == (0, PUT_COUNT):
            return None
    return f"the cursor fails; {read_feed(cluster, '--from', 'earliest')[1]} of {PUT_COUNT} changes remain"


run_case(find_violation)
