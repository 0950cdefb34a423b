#!/usr/bin/env python3
"""One secondary has less than half of its disk reserve free. Then the syncs of the other secondary hang for 40 s.

Two replicas work, so deletes and lock renewals must continue (R3, R5, R11, B7).
Arguments: CHECKOUT BASE_PORT [--control] [--fault=syncs|kill|pause|kill-primary] [--nodes=3] [--delay=5]. Needs root.
In the control three quarters of the reserve are free.
"""
import threading
import time

from lib_cluster import IS_CONTROL, Cluster, log, run_case
from lib_disk import fill_disk, get_free_mebibytes, get_option, mount_tmpfs

RESERVE_MEBIBYTES, FAULT_SECONDS, MAX_STALL_SECONDS = 100, 40, 15


def find_violation() -> str | None:
    cluster = Cluster(int(get_option("nodes", "3")), node_options=["--set", f"disk_reserve_bytes={RESERVE_MEBIBYTES}MiB"], uses_shim=True)
    for node in cluster.nodes:
        mount_tmpfs(node.name, 400)
    cluster.start()
    primary = cluster.find_primary()
    full_node, slow_node = [node for node in cluster.nodes if node is not primary and node.name in str(cluster.get_partition()["in_sync"])]
    for index in range(100):
        primary.send_until_success("PUT", f"keys/key-{index}", "value")
    fill_disk(full_node.name, RESERVE_MEBIBYTES * (0.75 if IS_CONTROL else 0.45))
    for index in range(int(get_option("delay", "5")) * 10):
        primary.send_until_success("PUT", f"keys/key-{index % 100}", "value")
        time.sleep(0.1)
    log("before the fault:", cluster.get_partition())
    lease = primary.send_until_success("POST", "locks/job", {"ttl_ms": 20000})["lease"]
    fault, entry_node = get_option("fault", "syncs"), primary
    if fault == "syncs":
        slow_node.set_control_field("syncs_blocked", 1)
    elif fault == "kill-primary":
        primary.kill()
        entry_node = slow_node
    else:
        getattr(slow_node, fault)()
    start_time, success_seconds = time.monotonic(), [0.0]

    def renew_lease() -> None:
        while time.monotonic() < start_time + FAULT_SECONDS:
            entry_node.send_request("POST", f"leases/{lease}/renew", {}, timeout_seconds=2)
            time.sleep(1)

    threading.Thread(target=renew_lease, daemon=True).start()
    while time.monotonic() < start_time + FAULT_SECONDS:
        if entry_node.send_request("DELETE", f"keys/key-{len(success_seconds)}", timeout_seconds=2)[0] == 200:
            success_seconds.append(time.monotonic() - start_time)
        time.sleep(0.5)
    log("during the fault:", cluster.get_partition(), f"{full_node.name} has {get_free_mebibytes(full_node.name):.0f} MiB free")
    log(cluster.get_status().get("problems"))
    slow_node.set_control_field("syncs_blocked", 0)
    time.sleep(3)
    renewal = entry_node.send_request("POST", f"leases/{lease}/renew", {})
    stall_seconds = max(later - earlier for earlier, later in zip(success_seconds, success_seconds[1:] + [FAULT_SECONDS], strict=False))
    log(f"longest stall: {stall_seconds:.1f} s; last renewal: {renewal}")
    if stall_seconds > MAX_STALL_SECONDS or renewal[0] != 200:
        return f"no delete succeeded for {stall_seconds:.0f} of {FAULT_SECONDS} s; the lock of 20 s then renews with status {renewal[0]}"
    return None


run_case(find_violation)
