#!/usr/bin/env python3
"""A cluster is older than its retention. Two replicas of a partition are rebuilt, one after the other, and each copies all retained history.
After a power loss the third node does not return. A start from earliest must deliver the retained changes, which both running nodes have.

Usage: restart_beside_dead_node_blocks_earliest.py CHECKOUT BASE_PORT [--control]. In the control only the third node loses power.
Uses the unchanged libraries of verification/known-issues/other.
"""
from lib_cluster import *

SMALL_SEGMENTS = ["--set", "journal_segment_bytes=1MiB", "--set", "checkpoint_interval=1s"]


def read_earliest(cluster: Cluster) -> subprocess.CompletedProcess:
    start_seconds = time.monotonic()
    result = cluster.run_command("feed", "--from", "earliest", "--until-caught-up", "--json", "--prefix", "order/")
    keys = re.findall(r"order/\w+", result.stdout)
    log(f"earliest: exit code {result.returncode} after {time.monotonic() - start_seconds:.1f} s", sorted(set(keys)), result.stderr.strip()[:300])
    return result


def find_violation() -> str | None:
    # The short retention of the first run stands for a cluster that is older than 24 h.
    cluster = Cluster(node_count=3, node_options=[*SMALL_SEGMENTS, "--set", "retention=3s"], manager_options=("--set", "rebuild_delay=10s")).start()
    first, second, third = cluster.nodes
    first.send_until_success("PUT", "keys/order/expired", "packed")
    for _ in range(40):
        first.send_until_success("PUT", "keys/filler", os.urandom(200_000))
    assert wait_until(lambda: "order/expired" not in read_earliest(cluster).stdout, 60, 4), "the history did not expire"
    cluster.node_options = []
    for node in cluster.nodes:
        node.terminate()
        node.start()
        assert wait_until(node.is_ready, 60)
    cluster.wait_until_healthy()
    first.send_until_success("PUT", "keys/order/retained", "packed")
    for node in (first, second):
        node.kill()
        node.replace_data()
        node.start()
        assert wait_until(node.is_ready, 60)
        cluster.wait_until_healthy()
        time.sleep(3)
        cluster.wait_until_healthy()
    assert "order/retained" in check_result(read_earliest(cluster))
    third.kill()
    if not IS_CONTROL:
        for node in (first, second):
            node.kill()
        for node in (first, second):
            node.start()
    first.send_until_success("PUT", "keys/order/new", "packed")
    read_earliest(cluster)
    spare = cluster.add_server("node").start()
    assert wait_until(lambda: spare.name in cluster.get_partition().get("in_sync", []), 90), "no node replaced the third"
    time.sleep(10)
    log("after the replacement:", cluster.get_partition(), cluster.get_status().get("problems"))
    result = read_earliest(cluster)
    if "order/retained" in result.stdout:
        return None
    log(check_result(cluster.run_command("node", "declare-lost", third.name)))
    time.sleep(5)
    read_earliest(cluster)
    return f"three in-sync replicas have all retained history, but earliest exits with {result.returncode}: {result.stderr.strip()[:200]}"


run_case(find_violation)
