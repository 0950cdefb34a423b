#!/usr/bin/env python3
"""Two of a partition's three disks are replaced. While they copy the feed history, the node with the intact disk restarts before its volume
is mounted, and is stopped. A start from earliest must get the first change or fail as unavailable, and a start at a time must not expire.

Usage: earliest_skips_history_of_stopped_unmounted_node.py CHECKOUT BASE_PORT [--control]. In the control the node is only off.
Uses the unchanged libraries of verification/known-issues/other.
"""
from lib_cluster import *

# The low rate stands for a history of 24 h, whose copy takes minutes to hours at the default rate.
NODE_OPTIONS = ("--set", "rebuild_bytes_per_second=1MiB")


def read_feed(node: Server, start: str) -> str:
    _, body = node.send_request("GET", f"feed?from={start}&prefix=order/&until_caught_up=true", timeout_seconds=90)
    text = body.get("text") or json.dumps(body)
    summary = " ".join(re.findall(r'order/\d|^event: end|"error": ?"\w+"', text, re.MULTILINE))
    log(f"from={start}: {summary}")
    return summary


def find_violation() -> str | None:
    cluster = Cluster(node_options=NODE_OPTIONS).start()
    intact = cluster.find_primary()
    replaced = [node for node in cluster.nodes if node is not intact]
    start_time = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - 1))
    intact.send_until_success("PUT", "keys/order/1", "packed")
    for _ in range(200):
        intact.send_until_success("PUT", "keys/filler", b"x" * 200_000)
    for node in replaced:
        node.kill()
    for node in replaced:
        node.replace_data()
        node.start()
    intact.send_until_success("PUT", "keys/order/2", "packed")
    assert wait_until(lambda: all(node.is_ready() for node in replaced), 60)
    time.sleep(2)
    intact.kill()
    os.rename(intact.name, "volume")
    if not IS_CONTROL:
        intact.start()
        assert wait_until(intact.is_ready, 60)
        wait_until(cluster.is_healthy, 60)
        intact.terminate()
    replaced[0].send_until_success("PUT", "keys/order/3", "packed")
    log(cluster.get_partition())
    from_earliest, from_time = read_feed(replaced[0], "earliest"), read_feed(replaced[0], start_time)
    cluster.node_options = []
    intact.replace_data("volume")
    intact.start()
    assert wait_until(intact.is_ready, 60)
    assert wait_until(lambda: "order/1" in read_feed(replaced[0], "earliest"), 60), "the history is lost"
    if ("order/1" not in from_earliest and "event: end" in from_earliest) or "cursor_expired" in from_time:
        return f"an assigned node retains order/1, but earliest gave [{from_earliest}], and the start at a time [{from_time}]"
    return None


run_case(find_violation)
