#!/usr/bin/env python3
"""Eight nodes have heaps of 256 MiB. One is down while callers take locks in its partitions. It must survive its restart (V5, limits.md).

Usage: learner_still_exhausts_small_heap.py CHECKOUT BASE_PORT [--control]. The control takes 4,000 locks per partition.
"""
import os
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from lib_cluster import IS_CONTROL, Cluster, Server, find_hash_tag, log, run_case, wait_until

PARTITION_COUNT, BATCH_LOCK_COUNT = 16, 100
HEAP_MEGABYTES, NAME_BYTES = int(os.environ.get("HEAP_MEGABYTES", "256")), int(os.environ.get("NAME_BYTES", "1000"))
MAX_LOCK_COUNT = 4000 if IS_CONTROL else 1_000_000


def acquire_locks(node: Server, partition: int) -> int:
    connection, hash_tag, lock_count = node.create_connection(), find_hash_tag(partition, PARTITION_COUNT), 0
    while lock_count < MAX_LOCK_COUNT:
        prefix = f"{hash_tag}/{uuid.uuid4().hex[:12]}"
        operations = [{"acquire": f"{prefix}/{index}/".ljust(NAME_BYTES, "x"), "ttl_ms": 900_000} for index in range(BATCH_LOCK_COUNT)]
        status, body = node.send_request("POST", "transactions", {"operations": operations}, connection=connection)
        if status == 429 and "retained_memory" in body["message"]:
            break
        assert node.is_running(), f"{node.name} exited during the acquisitions"
        lock_count += BATCH_LOCK_COUNT if status == 200 else 0
    return lock_count


def find_violation() -> str | None:
    cluster = Cluster(8, node_options=["--set", "slow_peer_delay=1s"], manager_options=["--set", "rebuild_delay=10m"])
    for node in cluster.nodes:
        node.heap_megabytes = HEAP_MEGABYTES
    cluster.start(PARTITION_COUNT)
    members = [cluster.get_partition(partition)["in_sync"] for partition in range(PARTITION_COUNT)]
    learner = max(cluster.nodes, key=lambda node: len({name for names in members if node.name in names for name in names}))
    learner.kill()
    time.sleep(2)
    with ThreadPoolExecutor(7) as executor:
        lock_counts = list(executor.map(acquire_locks, [node for node in cluster.nodes if node is not learner],
                                        [partition for partition, names in enumerate(members) if learner.name in names]))
    log("locks per partition:", lock_counts)
    learner.start()
    if not wait_until(lambda: not learner.is_running(), 30):
        return None
    assert "OutOfMemoryError" in learner.read_log(), learner.read_log()[-2000:]
    return f"{learner.name} exited with OutOfMemoryError while it caught up with {sum(lock_counts)} locks"


run_case(find_violation)
