"""One restart of a healthy node makes a suspended replica fill its disk, because each partition has its own allowance.

node-2 has 45 MiB left of a reserve of 200 MiB, and has missed 12 MiB in each of 8 partitions. node-1 is killed and started at once.
With --snapshots, the missed log has been deleted, so node-2 takes snapshots instead of replaying it.
With --control, node-1 keeps running. Mounting needs root.
"""
import os
import sys
import threading
import time

from lib_cluster import IS_CONTROL, Cluster, find_hash_tag, log, run_case
from lib_disk import fill_disk, get_free_mebibytes, get_option, mount_tmpfs

PARTITION_COUNT = int(get_option("partitions", "8"))
PARTITION_MEBIBYTES = int(get_option("partition-mebibytes", "12"))
FREE_MEBIBYTES = 45


def find_violation() -> str | None:
    settings = ["disk_reserve_bytes=200MiB"]
    if "--snapshots" in sys.argv:
        settings += ["retention=1s", "checkpoint_interval=1s", "journal_segment_bytes=4MiB"]
    cluster = Cluster(node_options=[argument for setting in settings for argument in ("--set", setting)])
    first, second, small = cluster.nodes
    mount_tmpfs(small.name, 1024)
    cluster.start(PARTITION_COUNT)
    fill_disk(small.name, FREE_MEBIBYTES)
    time.sleep(3)
    tags = [find_hash_tag(partition, PARTITION_COUNT).replace("{", "%7B").replace("}", "%7D") for partition in range(PARTITION_COUNT)]
    for index in range(PARTITION_MEBIBYTES * 8):
        for tag in tags:
            first.send_until_success("PUT", f"keys/{tag}{index}", os.urandom(128 << 10))
    time.sleep(10)
    log(f"free after the puts: {get_free_mebibytes(small.name):.1f} MiB")
    assert get_free_mebibytes(small.name) > FREE_MEBIBYTES / 2, "node-2 was not suspended"
    samples: list[float] = []
    stop_event = threading.Event()

    def sample_free_space() -> None:
        while not stop_event.is_set():
            samples.append(get_free_mebibytes(small.name))
            time.sleep(0.02)

    threading.Thread(target=sample_free_space, daemon=True).start()
    if not IS_CONTROL:
        second.kill()
        second.start()
    for _ in range(5):
        time.sleep(5)
        log(f"free: {samples[-1]:.1f} MiB, minimum {min(samples):.1f}; node-2 runs: {small.is_running()}, is ready: {small.is_ready()}")
    stop_event.set()
    status = cluster.get_status()
    log(status.get("health"), [problem["reason"] for problem in status.get("problems", [])])
    print("\n".join([line[:330] for line in small.read_log().splitlines() if "No space left" in line][-3:]))
    if min(samples) < 1:
        return f"the free space of node-2 fell from {FREE_MEBIBYTES} to {min(samples):.1f} MiB, and is now {samples[-1]:.1f} MiB"
    return None


run_case(find_violation)
