"""Samples what the servers' threads and CPUs do, and names the cause of a slow second."""
import collections
import os
import re
import threading
import time
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from .cluster import Cluster

SAMPLE_INTERVAL_SECONDS = 0.25
TICK_SECONDS = 1 / os.sysconf("SC_CLK_TCK")

# The first pattern that matches a thread's name selects its component. The floor is an estimate in
# microseconds per factory operation, on all three nodes; journal/production-shape.md derives it.
COMPONENTS = [
    ("event loop", r"-loop", 3.3),
    ("state reads", r"state-re", 0.5),
    ("compaction", r"rocksdb:(low|bottom)|state-co|compact", 0.5),
    ("journal", r"journal", 0.9),
    ("feed sockets", r"feed|offload", 1.9),
    ("garbage collection", r"^(Z|G1|GC)", 0.0),
    ("archive", r"archiv", 0.6),
    ("compiler", r"^C[12] ", 0.0),
    ("write-back", r"state-(wr|fl)|rocksdb:high", 0.6),
    ("rest", r"", 0.0),
]

# The seconds that a node spent on a component or a wait.
NodeTimes = dict[str, float]


@dataclass(frozen=True)
class Sample:
    time: float
    nodes: list[NodeTimes]


def select_component(thread_name: str) -> str:
    return next(name for name, pattern, _ in COMPONENTS if re.search(pattern, thread_name))


class Sampler(threading.Thread):
    def __init__(self, cluster: Cluster) -> None:
        super().__init__(daemon=True)
        self.cluster = cluster
        self.samples: list[Sample] = []
        self.stopped = threading.Event()
        self.totals: list[NodeTimes] = [collections.defaultdict(float) for _ in cluster.node_cores]
        self.thread_nanos: dict[str, tuple[int, int]] = {}

    def run(self) -> None:
        while not self.stopped.wait(SAMPLE_INTERVAL_SECONDS):
            cpu_ticks = {line.split()[0]: line.split()[1:] for line in Path("/proc/stat").read_text().splitlines()}
            for index, (totals, cores) in enumerate(zip(self.totals, self.cluster.node_cores, strict=True)):
                for name in self.cluster.list_process_names(index):
                    self.add_thread_times(name, totals)
                totals["steal"] = sum(int(cpu_ticks[f"cpu{core}"][7]) for core in cores) * TICK_SECONDS
            self.samples.append(Sample(time.time(), [dict(totals) for totals in self.totals]))

    def add_thread_times(self, process_name: str, totals: NodeTimes) -> None:
        """Adds differences, so that the time of a thread that has exited stays in the totals."""
        for task in Path(f"/proc/{self.cluster.processes[process_name].pid}/task").glob("*"):
            try:
                thread_name = (task / "comm").read_text().strip()
                run_nanos, queue_nanos = map(int, (task / "schedstat").read_text().split()[:2])
            except (FileNotFoundError, ProcessLookupError):
                continue  # The thread has exited.
            component = select_component(thread_name) if process_name.startswith("node") else "rest"
            previous_run_nanos, previous_queue_nanos = self.thread_nanos.get(task.name, (0, 0))
            self.thread_nanos[task.name] = run_nanos, queue_nanos
            totals[component] += (run_nanos - previous_run_nanos) / 1e9
            totals[f"{component} queue"] += (queue_nanos - previous_queue_nanos) / 1e9

    def compute_shares(self, start_time: float, end_time: float) -> list[NodeTimes]:
        """Returns each node's times between the nearest samples, in CPUs."""
        start, end = (min(self.samples, key=lambda sample: abs(sample.time - target)) for target in (start_time, end_time))
        elapsed = max(end.time - start.time, SAMPLE_INTERVAL_SECONDS)
        return [collections.defaultdict(float, {key: (value - before.get(key, 0)) / elapsed for key, value in after.items()})
                for before, after in zip(start.nodes, end.nodes, strict=True)]


def read_collector_stalls(directory: Path) -> list[float]:
    """Returns the times of the collector's pauses and allocation stalls of 5 ms or more."""
    return [int(timestamp) / 1000
            for log in directory.glob("gc-*.log")
            for timestamp, millis in re.findall(r"\[(\d+)ms\].*(?:Pause|Stall) .* ([\d.]+)ms", log.read_text())
            if float(millis) >= 5]


def select_cause(nodes: Sequence[NodeTimes], has_collector_stall: bool, generator_is_late: bool) -> str:
    """Returns the first condition that held in a slow second. It is a correlation, not a proof."""
    if generator_is_late:
        return "the generator was late"
    if has_collector_stall:
        return "the collector stalled threads"
    if any(node["steal"] > 0.05 for node in nodes):
        return "the host took the CPUs"
    for component in ("event loop", "journal", "state reads"):
        node = max(nodes, key=lambda times: times[f"{component} queue"])
        if node[f"{component} queue"] > 0.2:
            busiest = max((name for name, _, _ in COMPONENTS if name != component), key=lambda name: node[name])
            return f"{component} waited for a CPU, mostly beside {busiest}"
    if any(node["event loop"] > 0.85 for node in nodes):
        return "an event loop was saturated"
    return "the disk, or a wait that no CPU counter shows"
