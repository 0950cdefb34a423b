#!/usr/bin/env python3
"""A forced recovery keeps every record of a cursor. A reader that resumes with --snapshot-if-expired must not get those changes again.

Usage: snapshot_if_expired_repeats_rows_after_recovery.py CHECKOUT BASE_PORT [--control]. The control restarts without a recovery.
"""
from lib_cluster import *


def read_ids(cluster: Cluster, *options: str) -> set[str]:
    output = check_result(cluster.run_command("feed", "--cursor-file", "cursor", "--from", "earliest", "--until-caught-up", "--exec", "cat", *options))
    return {json.loads(line)["id"] for line in output.splitlines()}


def restart_nodes(cluster: Cluster, change_directory) -> None:
    for node in cluster.nodes:
        node.terminate()
    for node in cluster.nodes:
        change_directory(node.name)
        node.start()


def restore_copy(directory: str) -> None:
    if not IS_CONTROL:
        shutil.rmtree(directory)
        shutil.move(directory + ".copy", directory)


def find_violation() -> str | None:
    cluster = Cluster().start()
    for index in range(20):
        cluster.nodes[0].send_until_success("PUT", f"keys/order/{index}", "ship")
    delivered_ids = read_ids(cluster)
    assert len(delivered_ids) == 20
    restart_nodes(cluster, lambda directory: shutil.copytree(directory, directory + ".copy"))
    cluster.wait_until_healthy()
    time.sleep(4)  # The copies are then detectably old, so none is intact.
    restart_nodes(cluster, restore_copy)
    assert IS_CONTROL or wait_until(
        lambda: "recovered 1 of 1" in cluster.run_command("partition", "recover", "--all", "--accept-data-loss").stdout, 90), "no forced recovery took place"
    cluster.wait_until_healthy()
    repeated_ids = read_ids(cluster, "--snapshot-if-expired") & delivered_ids
    return f"{len(repeated_ids)} of the 20 changes that the cursor covers came again" if repeated_ids else None


run_case(find_violation)
