#!/usr/bin/env python3
"""Two of a partition's three disks are replaced. While they copy the feed history, the node with the intact disk is off for longer than
rebuild_delay, and then starts before its volume is mounted. It restarts on its volume. An old cursor must resume.

Usage: unassigned_unmounted_node_deletes_history.py CHECKOUT BASE_PORT [--control]. In the control the node stays off until the volume is mounted.
Uses the unchanged libraries of verification/known-issues/other.
"""
from lib_cluster import *

# The low rate stands for a history of 24 h, whose copy takes minutes to hours at the default rate.
NODE_OPTIONS = ("--set", "rebuild_bytes_per_second=2MiB")


def read_feed(cluster: Cluster) -> subprocess.CompletedProcess:
    with open("output.jsonl", "a") as output:
        return subprocess.run([TENURE, "feed", "--cursor-file", "cursor", "--until-caught-up", "--json", "--prefix", "order/", "--endpoints", cluster.get_endpoints()],
                              stdout=output, stderr=subprocess.PIPE, text=True, timeout=120)


def is_replaced(cluster: Cluster, node: Server) -> bool:
    in_sync = cluster.get_partition().get("in_sync", [])
    return len(in_sync) == 3 and node.name not in in_sync


def find_violation() -> str | None:
    cluster = Cluster(node_count=4, node_options=NODE_OPTIONS, manager_options=("--set", "rebuild_delay=15s")).start()
    intact = cluster.find_primary()
    replaced = [cluster.find_node(name) for name in cluster.get_partition()["in_sync"] if name != intact.name]
    check_result(read_feed(cluster))
    intact.send_until_success("PUT", "keys/order/1", "packed")
    for _ in range(200):
        intact.send_until_success("PUT", "keys/filler", os.urandom(200_000))
    for node in replaced:
        node.kill()
    for node in replaced:
        node.replace_data()
        node.start()
    replaced[0].send_until_success("PUT", "keys/order/2", "packed")
    time.sleep(2)
    log("during the copy:", cluster.get_partition())
    intact.kill()
    os.rename(intact.name, "volume")
    assert wait_until(lambda: is_replaced(cluster, intact), 90), "no node replaced the stopped one"
    log("after the replacement:", cluster.get_partition())
    if not IS_CONTROL:
        intact.start()
        assert wait_until(intact.is_ready, 60)
    wait_until(lambda: intact.name not in cluster.get_partition()["assigned"], 20)
    log("before the mount:", cluster.get_partition())
    if not IS_CONTROL:
        intact.terminate()
    intact.replace_data("volume")
    intact.start()
    assert wait_until(intact.is_ready, 60)
    cluster.wait_until_healthy(150)
    time.sleep(3)
    log("after the mount:", cluster.get_partition(), re.findall(r"replicas_deleted=\d+", intact.read_log()))
    result = read_feed(cluster)
    if result.returncode != 0 or "order/1" not in open("output.jsonl").read():
        return f"status is healthy, and a cursor within the retention gets exit code {result.returncode}: {result.stderr.strip()[:200]}"
    return None


run_case(find_violation)
