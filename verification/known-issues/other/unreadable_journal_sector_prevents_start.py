#!/usr/bin/env python3
"""One sector of a stopped node's journal fails every read with EIO, and a supervisor restarts the node.
Both peers are intact, so the node must become ready within three starts.

Usage: unreadable_journal_sector_prevents_start.py CHECKOUT BASE_PORT [--control]. In the control the sector reads back as zeros.
"""
from pathlib import Path

from lib_cluster import *

START_COUNT = 3


def find_violation() -> str | None:
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", "unreadable_sector.so", os.path.join(SOURCE_DIRECTORY, "unreadable_sector.c"), "-ldl"], check=True)
    cluster = Cluster().start()
    node = cluster.nodes[0]
    values = [os.urandom(5000) for _ in range(20)]
    for index, value in enumerate(values):
        node.send_until_success("PUT", f"keys/key-{index}", value)
    node.kill()
    marker = values[10][1000:1020]
    path = next(path for path in Path(node.name, "journal").glob("journal-*") if marker in path.read_bytes())
    sector_offset = path.read_bytes().index(marker) // 4096 * 4096
    if IS_CONTROL:
        with path.open("r+b") as file:
            os.pwrite(file.fileno(), bytes(4096), sector_offset)
    else:
        Path("sector").write_text(f"{sector_offset} {path.absolute()}\n")
    node.environment = {"LD_PRELOAD": os.path.abspath("unreadable_sector.so"), "UNREADABLE_SECTOR_FILE": os.path.abspath("sector")}
    for _ in range(START_COUNT):
        node.start()
        assert wait_until(lambda: not node.is_running() or node.is_ready(), 40), "the node is neither ready nor has it exited"
        if node.is_running():
            return None
        log(f"exit code {node.process.returncode}:", node.read_log().splitlines()[-1][:300])
    assert path.name in node.read_log(), f"the node's log does not name {path.name}"
    return f"the node exited at each of {START_COUNT} starts"


run_case(find_violation)
