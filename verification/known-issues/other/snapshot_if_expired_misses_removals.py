#!/usr/bin/env python3
"""A key that a reader has seen is deleted, the history expires, and the reader resumes with --snapshot-if-expired.
A copy that applies the reader's changes must not keep the key. docs/feed.md states this limit.

Usage: snapshot_if_expired_misses_removals.py CHECKOUT BASE_PORT [--control]. The control resumes before the history expires.
"""
from lib_cluster import *


def read_changes(cluster: Cluster, *options: str) -> subprocess.CompletedProcess[str]:
    return cluster.run_command("feed", "--json", "--prefix", "order/", "--until-caught-up", *options, timeout_seconds=40)


def is_cursor_expired(cluster: Cluster) -> bool:
    for _ in range(30):  # Only archived journal segments expire.
        cluster.nodes[0].send_until_success("PUT", "keys/filler", os.urandom(100_000))
        time.sleep(0.1)
    shutil.copy("cursor", "probe-cursor")
    return "snapshot-if-expired" in read_changes(cluster, "--cursor-file", "probe-cursor", "--exec", "cat >/dev/null").stderr


def find_violation() -> str | None:
    cluster = Cluster(node_options=["--set", "retention=15s", "--set", "journal_segment_bytes=1MiB", "--set", "checkpoint_interval=1s"]).start()
    node = cluster.nodes[0]
    reader_options = ["--cursor-file", "cursor", "--exec", "cat >>changes"]
    node.send_until_success("PUT", "keys/order/1", "new")
    check_result(read_changes(cluster, "--from", "snapshot", *reader_options))
    node.send_until_success("DELETE", "keys/order/1")
    node.send_until_success("PUT", "keys/order/2", "new")
    assert IS_CONTROL or wait_until(lambda: is_cursor_expired(cluster), 70), "the cursor has not expired after 70 s"
    check_result(read_changes(cluster, "--snapshot-if-expired", *reader_options))
    with open("changes") as file:
        changes = [(change["kind"], change.get("key")) for change in map(json.loads, file)]
    log("changes:", changes)
    assert ("put", "order/1") in changes and ("put", "order/2") in changes, "a put is missing"
    return None if ("delete", "order/1") in changes else "the reader exited with 0 and never got the deletion of order/1"


run_case(find_violation)
