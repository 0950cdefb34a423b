#!/usr/bin/env python3
"""The last 4 KiB sector of one archive file reads as zeros on each replica, each time in a file with other records.
Every record is intact on two replicas, so a cursor from before the writes must still deliver every change.

Usage: damaged_last_archive_sectors_lose_history.py CHECKOUT BASE_PORT [--control]. The control zeroes a sector in the middle of each file.
"""
from pathlib import Path

from lib_cluster import *

PUT_COUNT = 200
SECTOR_BYTES = 4096


def zero_sector(node: Server, values: list[bytes], value_index: int) -> set[int]:
    """Damages the archive file that holds values[value_index], and returns the indexes of that file's values."""
    for path in Path(node.name, "journal").glob("archive-*"):
        content = path.read_bytes()
        if values[value_index][1000:1020] in content:
            # The last sector holds the index and, unless the index begins in an earlier sector, the end of the last block.
            start = (len(content) // 2 if IS_CONTROL else len(content) - 1) // SECTOR_BYTES * SECTOR_BYTES
            end = min(start + SECTOR_BYTES, len(content))
            path.write_bytes(content[:start] + bytes(end - start) + content[end:])
            log(f"{path}: zeroed bytes {start} to {end} of {len(content)}")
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
    damaged_sets = [zero_sector(node, values, 20 + 55 * index) for index, node in enumerate(cluster.nodes)]
    assert sum(map(len, damaged_sets)) == len(set().union(*damaged_sets)), "the damaged files share records"
    for node in cluster.nodes:
        node.start()
    cluster.wait_until_healthy(60)
    for _ in range(4):
        time.sleep(5)
        shutil.copy("first-cursor", "cursor")
        if read_feed(cluster, "--cursor-file", "cursor") == (0, PUT_COUNT):
            return None
    return f"the cursor fails; {read_feed(cluster, '--from', 'earliest')[1]} of {PUT_COUNT} changes remain"


run_case(find_violation)
