#!/usr/bin/env python3
"""A node is down while callers take locks in its partitions, and returns. Other nodes then die, so that those partitions need it.
A caller that holds nothing must still get a lock in each of them (V4, limits.md).

Usage: urgent_learner_blocks_all_callers.py CHECKOUT BASE_PORT [--control]. The control takes 10,000 locks per partition.
"""
import time
import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from lib_cluster import IS_CONTROL, Cluster, Server, find_hash_tag, log, run_case

PARTITION_COUNT, BATCH_LOCK_COUNT, NAME_BYTES, HEAP_MEGABYTES = 16, 100, 1000, 512
MAX_LOCK_COUNT = 10_000 if IS_CONTROL else 1_000_000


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


def list_refused_partitions(cluster: Cluster, partitions: list[int]) -> list[int]:
    node = next(node for node in cluster.nodes if node.is_running())
    refused_partitions = []
    for partition in partitions:
        name = f"{find_hash_tag(partition, PARTITION_COUNT)}/{uuid.uuid4().hex}"
        lock_status, body = node.send_request("POST", f"locks/{name}", {"ttl_ms": 1000}, timeout_seconds=2)
        put_status = node.send_request("PUT", f"keys/{name}", b"value", {"Idempotency-Key": uuid.uuid4().hex}, timeout_seconds=2)[0]
        if lock_status == 429:
            log(f"partition {partition}: put {put_status}, lock 429: {body['message']}")
            refused_partitions.append(partition)
    return refused_partitions


def find_violation() -> str | None:
    cluster = Cluster(8, node_options=["--set", "slow_peer_delay=1s"], manager_options=["--set", "rebuild_delay=10m"])
    for node in cluster.nodes:
        node.heap_megabytes = HEAP_MEGABYTES
    cluster.start(PARTITION_COUNT)
    members = [cluster.get_partition(partition)["in_sync"] for partition in range(PARTITION_COUNT)]
    learner = max(cluster.nodes, key=lambda node: len({name for names in members if node.name in names for name in names}))
    partitions = [partition for partition, names in enumerate(members) if learner.name in names]
    learner.kill()
    time.sleep(2)
    with ThreadPoolExecutor(7) as executor:
        log("locks per partition:", list(executor.map(acquire_locks, [node for node in cluster.nodes if node is not learner], partitions)))
    learner.start()
    time.sleep(20)
    assert not list_refused_partitions(cluster, partitions), "a caller was refused before a second failure"
    for _ in range(3):
        members = [cluster.get_partition(partition)["in_sync"] for partition in partitions]
        log(f"{learner.name} is in sync in {sum(learner.name in names for names in members)} of {len(partitions)} partitions")
        counts = Counter(name for names in members if learner.name not in names or IS_CONTROL for name in names
                         if name != learner.name and cluster.find_node(name).is_running())
        if not counts:
            break
        victim = cluster.find_node(counts.most_common(1)[0][0])
        log("killing", victim.name)
        victim.kill()
        time.sleep(15)
        if not learner.is_running():
            return f"{learner.name} exited: {learner.read_log().splitlines()[-1]}"
        if refused_partitions := list_refused_partitions(cluster, partitions):
            return f"a caller that holds nothing was refused in {len(refused_partitions)} of {len(partitions)} partitions"
    return None


run_case(find_violation)
