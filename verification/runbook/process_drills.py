"""Incidents of processes that are down, unstable, slow or overloaded."""

import os
import re
import shutil
import signal
import subprocess

from .cluster import HTTP_PORT_OFFSET, MANAGER_HOSTS, Cluster, wait_until


def drill_node_down(cluster: Cluster) -> None:
    alerts = ("TenureNodeDown", "TenureProcessDown", "TenurePartitionsDegraded")
    cluster.start("abcd", rebuild_delay="1d")
    for remedy in ("start", "remove"):
        cluster.control_processes("stop", "d")
        for alert in alerts:
            cluster.wait_for_alert(alert)
        assert "d-0 is down" in cluster.run("status", "--wait", "1s", exit_codes=(3,))
        if remedy == "start":
            cluster.control_processes("start", "d")
            cluster.check_recovery(*alerts)
        else:
            cluster.run("node", "remove", "d-0")
            cluster.check_recovery("TenureNodeDown", "TenurePartitionsDegraded")


def drill_all_nodes_down(cluster: Cluster) -> None:
    cluster.start()
    cluster.control_processes("stop", "bc")
    cluster.wait_for_alert("TenurePartitionsUnavailable")
    cluster.wait_for_alert("TenureConsumerLagUnknown")
    cluster.wait_for_status("a second replica must join")
    cluster.control_processes("stop", "a")
    wait_until("no node counts as up", lambda: cluster.query('max(tenure_nodes{state="up"})') == [0])
    assert cluster.is_firing("TenurePartitionsUnavailable")
    cluster.control_processes("stop", MANAGER_HOSTS, "manager")
    cluster.wait_for_alert("TenureHealthUnknown")
    cluster.control_processes("start", MANAGER_HOSTS, "manager")
    cluster.control_processes("start", "abc")
    cluster.check_recovery("TenurePartitionsUnavailable", "TenureConsumerLagUnknown", "TenureHealthUnknown")

    # Nodes that fail together leave no witness, so the map still lists them as up.
    pids = [cluster.get_pid(host) for host in "abc"]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    cluster.wait_for_alert("TenurePartitionsUnknown")
    cluster.wait_for_alert("TenurePartitionsUnavailable")
    for pid in pids:
        os.kill(pid, signal.SIGCONT)
    cluster.check_recovery("TenurePartitionsUnknown", "TenurePartitionsUnavailable")


def drill_managers_down(cluster: Cluster) -> None:
    cluster.start()
    cluster.control_processes("stop", "a", "manager")
    cluster.wait_for_alert("TenureManagerDown")
    assert re.search(r"manager \S+ is down", cluster.run("status", "--wait", "1s", exit_codes=(3,)))
    cluster.control_processes("stop", "b", "manager")
    cluster.wait_for_alert("TenureNoManagerLeader")
    cluster.wait_for_alert("TenureProcessNotReady")
    cluster.run("put", "without-managers", "value")
    cluster.control_processes("start", "ab", "manager")
    cluster.check_recovery("TenureManagerDown", "TenureNoManagerLeader", "TenureProcessNotReady")


def drill_managers_lost_entries(cluster: Cluster) -> None:
    cluster.start()
    directories = [cluster.get_data_directory(host, "manager") for host in MANAGER_HOSTS]
    cluster.control_processes("stop", MANAGER_HOSTS, "manager")
    for directory in directories:
        shutil.copytree(directory, directory.with_suffix(".old"))
    cluster.control_processes("start", MANAGER_HOSTS, "manager")
    cluster.run("status", "--wait", "5m")
    cluster.control_processes("restart", "c")
    cluster.check_recovery()
    cluster.control_processes("stop", MANAGER_HOSTS, "manager")
    for directory in directories:
        directory.rename(directory.with_suffix(".newer"))
        directory.with_suffix(".old").rename(directory)
    for host in MANAGER_HOSTS:
        cluster.run("host", "start", "manager", *cluster.get_host_options(host), exit_codes=(0, 3))
    cluster.wait_for_alert("TenureNoManagerLeader")
    pattern = re.compile(r"has seen map version (\d+) of leader id (\w+)")
    wait_until("a manager halts", lambda: pattern.search(cluster.read_log("a", "manager")))
    leader_id = pattern.findall(cluster.read_log("a", "manager"))[0][1]

    cluster.run("backup", "backup")
    cluster.control_processes("stop", MANAGER_HOSTS, "manager")
    for directory in directories:
        directory.rename(directory.with_suffix(".saved"))
    shutil.copytree(directories[0].with_suffix(".newer"), directories[0])
    assert leader_id in cluster.run("manager", "recover", "--data-dir", directories[0])
    cluster.run("manager", "recover", "--data-dir", directories[0], "--force")
    cluster.control_processes("start", MANAGER_HOSTS, "manager")
    cluster.check_recovery("TenureNoManagerLeader")


def drill_frequent_failovers(cluster: Cluster) -> None:
    cluster.start("abcd", partitions=64)

    def kill_busiest_node() -> None:
        nodes = cluster.fetch_status()["nodes"][1:]
        os.kill(cluster.get_pid(max(nodes, key=lambda node: node["primaries"])["host"]), signal.SIGKILL)
        cluster.run("status", "--wait", "5m")

    cluster.wait_for_alert("TenureFrequentFailovers", kill_busiest_node)
    cluster.run("node", "drain", cluster.fetch_status()["failovers"][0]["node"], "--wait", "5m")
    cluster.check_recovery()


def drill_slow_disk(cluster: Cluster) -> None:
    cluster.start("abcd", disk_faults=True)
    with cluster.run_writes():
        cluster.set_disk_fault("d", sync_delay_millis=200)
        instance = f"127.0.0.1:{cluster.get_node_port('d') + HTTP_PORT_OFFSET}"
        wait_until(
            "the alert names d-0", lambda: cluster.query(f'ALERTS{{alertname="TenureSlowSync", instance="{instance}"}}')
        )
        cluster.wait_for_alert("TenureSlowSync")
        cluster.wait_for_alert("TenureNodeSuppressed")
        cluster.wait_for_status("d-0 is slow")
        cluster.run("node", "drain", "d-0", "--wait", "5m")
        cluster.check_recovery("TenureNodeSuppressed")


def drill_frequent_evictions(cluster: Cluster) -> None:
    cluster.start(disk_faults=True)

    def stall_disk_once() -> None:
        cluster.set_disk_fault("c", sync_delay_millis=2000)
        cluster.wait_for_status("2 replicas are in sync")
        cluster.set_disk_fault("c")
        cluster.run("status", "--wait", "5m")

    with cluster.run_writes():
        cluster.wait_for_alert("TenureFrequentEvictions", stall_disk_once)
    cluster.check_recovery()


def drill_overload(cluster: Cluster) -> None:
    cluster.start(partitions=1, caller_memory_bytes="256KiB")
    with cluster.run_load(
        lambda number: cluster.send_request("POST", f"/v1/locks/leaked/{number}", b'{"ttl_ms": 60000}'), 0.005
    ):
        cluster.wait_for_alert("TenureOverloaded")
        assert "127.0.0.1" in cluster.run("top")
    wait_until("locks are granted again", lambda: cluster.send_request("POST", "/v1/locks/new", b"{}"))
    cluster.check_recovery("TenureOverloaded")


def drill_full_heap(cluster: Cluster) -> None:
    """A Java agent stands for a leak: it holds 880 MiB."""
    (cluster.directory / "Leak.java").write_text(
        """
        public class Leak {
          static byte[][] arrays = new byte[880 * 16][(64 << 10) - 16];
          public static void premain(String arguments) { for (int i = 0; i < 3; i++) System.gc(); }
        }
        """
    )
    (cluster.directory / "manifest").write_text("Premain-Class: Leak\n")
    for command in ("javac Leak.java", "jar cfm leak.jar manifest Leak.class"):
        subprocess.run(command.split(), cwd=cluster.directory, check=True)
    cluster.start(row_cache_bytes="8MiB", journal_segment_bytes="1MiB")

    def restart_with_heap(size: str) -> None:
        cluster.config["node_java_options"] = [f"-Xmx{size}", f"-javaagent:{cluster.directory}/leak.jar"]
        cluster.write_cluster_file("c")
        cluster.control_processes("restart", "c")

    restart_with_heap("1g")
    cluster.wait_for_alert("TenureHeapNearlyFull")
    restart_with_heap("2g")
    cluster.check_recovery("TenureHeapNearlyFull")
