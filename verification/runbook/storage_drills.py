"""Incidents of disks, stored data and replica moves."""

import json
import os
import re
import shutil
import signal
import time
from functools import partial
from typing import Any

from .cluster import MANAGER_HOSTS, Cluster, wait_until

SMALL_SEGMENTS: dict[str, Any] = {"journal_segment_bytes": "128KiB", "checkpoint_interval": "1s"}


def drill_full_disks(cluster: Cluster) -> None:
    cluster.start(disk_faults=True)
    for host in cluster.hosts:
        cluster.set_disk_fault(host, full=True)
    cluster.wait_for_alert("TenureDiskFull")
    cluster.wait_for_alert("TenureDiskSpaceLow")
    cluster.wait_for_status("refuses puts")
    cluster.run("put", "refused", "value", "--timeout", "2s", exit_codes=(3,))
    for host in cluster.hosts:
        cluster.set_disk_fault(host)
    cluster.check_recovery("TenureDiskFull")
    cluster.run("put", "accepted", "value")


def drill_shortened_retention(cluster: Cluster) -> None:
    cluster.start(retention_bytes="3MiB", **SMALL_SEGMENTS)
    with cluster.run_writes(value_bytes=32 << 10):
        cluster.wait_for_alert("TenureRetentionShortened")
        cluster.change_setting("retention_bytes", "1GiB", "a")
        cluster.wait_for_alert("TenureSettingsDiffer")
        cluster.wait_for_status("the setting retention_bytes is")
        cluster.change_setting("retention_bytes", "1GiB", "bc")
        wait_until("the history grows", lambda: cluster.query("min(tenure_archive_bytes) > 6e6"))
    cluster.check_recovery("TenureSettingsDiffer")


def drill_stuck_move(cluster: Cluster) -> None:
    cluster.start("abcd", rebuild_bytes_per_second="1KiB", rebuild_delay="10s", **SMALL_SEGMENTS)
    for number in range(256):
        wait_until("a put succeeds", partial(cluster.send_request, "PUT", f"/v1/keys/{number}", os.urandom(128 << 10)))
    cluster.run("node", "drain", "d-0")
    cluster.wait_for_alert("TenureMoveStuck")
    cluster.wait_for_status("have not completed")
    cluster.change_setting("rebuild_bytes_per_second", "64MiB", "abcd")
    cluster.run("node", "drain", "d-0", "--wait", "5m")
    cluster.check_recovery("TenureMoveStuck")


def drill_damaged_history(cluster: Cluster) -> None:
    cluster.start(partitions=1, scrub_interval="5s", **SMALL_SEGMENTS)
    journal = cluster.get_data_directory("c") / "journal"
    with cluster.run_writes(value_bytes=32 << 10):
        wait_until("history is archived", lambda: len(list(journal.glob("archive-*"))) > 3)
    for path in sorted(journal.glob("archive-*"))[:2]:
        with path.open("r+b") as file:
            file.seek(path.stat().st_size // 2)
            file.write(b"damaged")
    cluster.wait_for_alert("TenureDataDamaged")
    assert "damaged" in cluster.read_log("c")
    cluster.check_recovery()
    assert '"stored"' in cluster.run("feed", "--from", "earliest", "--prefix", "stored", "--until-caught-up", "--json")


def drill_damaged_stores(cluster: Cluster) -> None:
    """First one node, which its peers rebuild, and then all three."""
    cluster.start(partitions=2)

    def damage_nodes(hosts: str) -> None:
        cluster.control_processes("stop", hosts)
        for host in hosts:
            (cluster.get_data_directory(host) / "identity").write_bytes(os.urandom(64))
        cluster.control_processes("start", hosts)
        cluster.wait_for_alert("TenureStoresReplaced")

    damage_nodes("c")
    assert "c-0 found its stores damaged" in cluster.run("status", "--wait", "5m")
    shutil.rmtree(cluster.get_data_directory("c") / "damaged")
    cluster.check_recovery("TenureStoresReplaced")

    damage_nodes("abc")
    cluster.wait_for_alert("TenurePartitionsUnavailable")
    cluster.wait_for_status("no in-sync replica runs with its data")
    cluster.control_processes("stop", "abc")
    for host in "abc":
        directory = cluster.get_data_directory(host)
        shutil.copytree(directory.rename(directory.with_suffix(".saved")) / "damaged/1", directory)
    cluster.control_processes("start", "abc")
    wait_until(
        "the nodes run", lambda: [node["state"] for node in cluster.fetch_status().get("nodes", [])] == ["up"] * 3
    )
    cluster.run("partition", "recover", "--all")
    cluster.run("partition", "recover", "--all", "--accept-data-loss")
    cluster.check_recovery("TenureStoresReplaced", "TenurePartitionsUnavailable")


def drill_lost_records(cluster: Cluster) -> None:
    """Two nodes restart on copies of their directories that count as recent, and the third is wrongly declared lost."""
    cluster.start(partitions=1)
    cluster.control_processes("stop", MANAGER_HOSTS, "manager")
    for host in "bc":
        os.kill(cluster.get_pid(host), signal.SIGSTOP)
        shutil.copytree(cluster.get_data_directory(host), cluster.directory / f"copy-{host}")
        os.kill(cluster.get_pid(host), signal.SIGCONT)
    cluster.run("put", "lost-key", "lost-value")
    cluster.control_processes("stop", "abc")
    for host in "bc":
        shutil.rmtree(cluster.get_data_directory(host))
        (cluster.directory / f"copy-{host}").rename(cluster.get_data_directory(host))
    cluster.control_processes("start", MANAGER_HOSTS, "manager")
    cluster.control_processes("start", "bc")
    cluster.wait_for_status("waiting for a-0,")
    cluster.run("node", "declare-lost", "a-0")
    wait_until("two nodes serve", lambda: cluster.run("get", "stored", exit_codes=(0, 3)))
    cluster.control_processes("start", "a")
    cluster.wait_for_alert("TenureLostRecords")

    cluster.wait_for_status("a-0 has saved writes")
    assert "was recovered without" in cluster.read_log("a")
    (path,) = (cluster.get_data_directory("a") / "journal").glob("lost-records-0-*.tsv")
    assert "lost-key" in path.read_text()
    cluster.run("put", "lost-key", "lost-value")
    path.rename(cluster.directory / path.name)
    cluster.check_recovery("TenureLostRecords")


def drill_faulty_memory(cluster: Cluster) -> None:
    """A value changes in a secondary's heap before it is stored with a checksum."""
    cluster.start(partitions=1, scrub_interval="5s")
    primary = json.loads(cluster.run("partition", "show", "key", "--json"))["primary"]
    host = "b" if primary == "c-0" else "c"
    value = os.urandom(16).hex()
    cluster.run("put", "key", value)

    def corrupt_heap() -> None:
        if cluster.query("sum(tenure_scrub_mismatches_total) > 0"):
            return
        assert cluster.send_request("PUT", "/v1/keys/key", value.encode(), host=primary[0])
        pid = cluster.get_pid(host)
        with open(f"/proc/{pid}/maps") as maps, open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
            for line in [line for line in maps if "java_heap" in line]:
                start, end = (int(address, 16) for address in line.split()[0].split("-"))
                content = os.pread(memory.fileno(), end - start, start)
                for match in re.finditer(value.encode(), content):
                    os.pwrite(memory.fileno(), b"X", start + match.start())
        time.sleep(15)

    cluster.wait_for_alert("TenureScrubMismatch", corrupt_heap)
    assert "different state digests" in cluster.read_log(primary[0])
    cluster.check_recovery()
    assert cluster.run("get", "key").strip() == value
