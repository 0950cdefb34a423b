#!/usr/bin/env python3
"""While the managers' syncs are slow, a node that was paused briefly must be marked up again.

Usage: slow_manager_disks_keep_nodes_down.py CHECKOUT BASE_PORT [--control]
Every manager's sync takes SYNC_DELAY_MILLIS (default 1000). Two of three nodes are paused, one after the other.
If they stay down, the third is killed, to show that no failover follows.
--control uses a delay of 100 ms.
"""
import os
import subprocess
import time
from lib_cluster import Cluster, run_case, send_request, wait_until


def get_node_states(cluster):
    status = send_request(cluster.nodes[0].http_port, "GET", "/v1/status")[1]
    return {node["name"]: node["state"] for node in status.get("nodes", [])}


def run_scenario(checkout, base_port, control):
    delay_millis = 100 if control else int(os.environ.get("SYNC_DELAY_MILLIS", 1000))
    cluster = Cluster(checkout, base_port)
    library_path, delay_path = (os.path.join(cluster.work_directory, name) for name in ("slow_sync.so", "sync_delay"))
    source_path = os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib_slow_sync.c")
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library_path, source_path], check=True)
    for _ in range(int(os.environ.get("MANAGER_COUNT", 3))):
        cluster.create_manager().environment = {"LD_PRELOAD": library_path, "SYNC_DELAY_FILE": delay_path}
    for _ in range(3):
        cluster.create_node()
    cluster.start_created_servers(8)
    cluster.write_keys("key", 40)
    with open(delay_path, "w") as file:
        file.write(str(delay_millis))
    time.sleep(10)
    for node in cluster.nodes[1:]:
        node.pause()
        is_down = wait_until(lambda: get_node_states(cluster).get(node.name) == "down", 20)
        node.resume()
        start_time = time.monotonic()
        is_up = wait_until(lambda: get_node_states(cluster).get(node.name) in ("up", "suppressed"), 25, 0.5)
        print(f"{node.name}: marked down {is_down}, up again {is_up} after {time.monotonic() - start_time:.0f} s", flush=True)
    states = get_node_states(cluster)
    if "down" not in states.values():
        return None
    cluster.nodes[0].kill()
    is_serving = wait_until(lambda: send_request(cluster.nodes[1].http_port, "PUT", "/v1/keys/key0", "new")[0] == 200, 20)
    os.remove(delay_path)
    has_recovered = wait_until(lambda: send_request(cluster.nodes[1].http_port, "PUT", "/v1/keys/key0", "new")[0] == 200, 20)
    print(f"after SIGKILL to node-0, a put succeeds within 20 s: {is_serving}; once the syncs are fast again: {has_recovered}")
    return f"with manager syncs of {delay_millis} ms, the running nodes stay {states}; failover to them succeeds: {is_serving}"


run_case(run_scenario)
