"""Incidents that only raise the latency. Each must be told from the others by the runbook's queries alone."""

import contextlib
import os
import queue
import re
import signal
import socket
import threading
import time

from .cluster import PROJECT_DIRECTORY, Cluster, wait_until

ALERT = "TenureCommitsDelayed"
SLOW_SECONDS = 0.016


class DelayingProxy:
    """Forwards connections to a port on loopback, and delays both directions by `delay_seconds`."""

    def __init__(self, target_port: int) -> None:
        self.target_port = target_port
        self.delay_seconds = 0.0
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.port: int = self.listener.getsockname()[1]
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        while True:
            source, _ = self.listener.accept()
            try:
                target = socket.create_connection(("127.0.0.1", self.target_port))
            except OSError:
                source.close()
                continue
            for reader, writer in ((source, target), (target, source)):
                writer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                chunks: queue.SimpleQueue[tuple[float, bytes]] = queue.SimpleQueue()
                threading.Thread(target=self.read_chunks, args=(reader, chunks), daemon=True).start()
                threading.Thread(target=self.write_chunks, args=(writer, chunks), daemon=True).start()

    def read_chunks(self, reader: socket.socket, chunks: queue.SimpleQueue[tuple[float, bytes]]) -> None:
        with contextlib.suppress(OSError):
            while chunk := reader.recv(65536):
                chunks.put((time.monotonic() + self.delay_seconds, chunk))
        chunks.put((0, b""))

    @staticmethod
    def write_chunks(writer: socket.socket, chunks: queue.SimpleQueue[tuple[float, bytes]]) -> None:
        with contextlib.suppress(OSError):
            while (entry := chunks.get())[1]:
                time.sleep(max(0, entry[0] - time.monotonic()))
                writer.sendall(entry[1])
            writer.shutdown(socket.SHUT_RDWR)


def start_cluster(cluster: Cluster, disk_faults: bool = False) -> None:
    """The faults exceed a busy machine's own delays, and the raised limit keeps their node in sync."""
    cluster.start(disk_faults=disk_faults, slow_peer_delay="500ms")


def list_slow_series(cluster: Cluster) -> list[set[str]]:
    """Runs the runbook's three queries, and returns for each the labels of the slow series."""
    section = (PROJECT_DIRECTORY / "docs/runbook.md").read_text().split(f"## {ALERT}\n")[1]
    queries = re.findall(r"(?m)^(histogram_quantile.*)$", section)[:3]
    return [
        {
            ">".join(filter(None, (labels["node"], labels.get("peer"))))
            for labels in cluster.query_labels(f"{query} > {SLOW_SECONDS}")
        }
        for query in queries
    ]


def check_diagnosis(cluster: Cluster, expected_series: list[set[str]], cause: str, expected_warning: str) -> None:
    wait_until(f"the queries find {expected_series}", lambda: list_slow_series(cluster) == expected_series)
    cluster.wait_for_alert(ALERT)
    wait_until(f"the cause is {cause}", lambda: cluster.query(f'tenure_commit_delay_seconds{{cause="{cause}"}}'))
    cluster.wait_for_status(expected_warning)
    assert cluster.fetch_status()["health"] == "healthy"


def drill_stuttering_node(cluster: Cluster) -> None:
    start_cluster(cluster)
    pid = cluster.get_pid("c")

    def pause_node(_: int) -> None:
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.04)
        os.kill(pid, signal.SIGCONT)

    with cluster.run_writes():
        with cluster.run_load(pause_node, 0.46):
            check_diagnosis(cluster, [{"a-0>c-0", "b-0>c-0"}, {"c-0"}, set()], "event_loop", "c-0 delays commits")
            wait_until("a slow call is logged", lambda: "Slow write of 'load/" in cluster.read_log("a"))
        cluster.check_recovery(ALERT)


def drill_delaying_disk(cluster: Cluster) -> None:
    start_cluster(cluster, disk_faults=True)
    with cluster.run_writes():
        cluster.set_disk_fault("c", sync_delay_millis=40)
        check_diagnosis(cluster, [{"a-0>c-0", "b-0>c-0"}, set(), {"c-0"}], "disk", "c-0 delays commits")
        cluster.set_disk_fault("c")
        cluster.check_recovery(ALERT)


def drill_slow_link(cluster: Cluster) -> None:
    start_cluster(cluster, disk_faults=True)
    proxies = []
    for source, target in ("ab", "ba"):
        proxies.append(DelayingProxy(cluster.get_node_port(target)))
        cluster.redirect_connections(source, cluster.get_node_port(target), proxies[-1].port)
    cluster.control_processes("restart", "b")
    cluster.wait_for_healthy()
    with cluster.run_writes():
        for proxy in proxies:
            proxy.delay_seconds = 0.02
        check_diagnosis(cluster, [{"a-0>b-0", "b-0>a-0"}, set(), set()], "link", "-0 delays commits")
        assert sorted(cluster.fetch_status()["commit_delays"][0]["nodes"]) == ["a-0", "b-0"]
        for proxy in proxies:
            proxy.delay_seconds = 0
        cluster.check_recovery(ALERT)
