"""Samples a machine's CPU use and its processes' metrics."""
import collections
import contextlib
import os
import threading
import time
from pathlib import Path

from .inventory import HTTP_PORT_OFFSET, MANAGER_PORT, NODE_PORT
from .machine import Machine

SAMPLE_INTERVAL_SECONDS = 2
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
NODE_COUNTERS = ("evictions_proposed_total", "failovers_total", "handovers_proposed_total", "overload_refusals_total", "requests_total", "reads_delayed_total",
                 "request_duration_seconds_sum", "request_duration_seconds_count", "journal_sync_duration_seconds_sum", "journal_sync_duration_seconds_count")

Sample = dict[str, float]


def read_metrics(machine: Machine, port: int) -> dict[str, float]:
    """Returns no metric for a process that does not answer."""
    lines = machine.fetch_text(machine.address, port + HTTP_PORT_OFFSET, "/metrics").splitlines()
    return {name.removeprefix("tenure_"): float(value) for name, _, value in (line.rpartition(" ") for line in lines if line.startswith("tenure_"))}


def is_manager_leader(machine: Machine) -> bool:
    return machine.find_process_id("manager") is not None and read_metrics(machine, MANAGER_PORT).get("manager_is_leader") == 1


class Sampler(threading.Thread):
    """Each sample has the increase of every counter since the previous one, so that restarts lose little."""

    def __init__(self, machine: Machine) -> None:
        super().__init__(daemon=True)
        self.machine = machine
        self.samples: list[Sample] = []
        self.counters: dict[tuple[str, object], float] = {}

    def run(self) -> None:
        while True:
            time.sleep(SAMPLE_INTERVAL_SECONDS - time.time() % SAMPLE_INTERVAL_SECONDS)
            self.samples.append(self.take_sample())

    def take_sample(self) -> Sample:
        sample: Sample = collections.defaultdict(float, time=time.time())
        ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
        self.add_counter(sample, "busy_cpu_seconds", None, (sum(ticks[:3]) + sum(ticks[5:7])) / TICKS_PER_SECOND)
        self.add_counter(sample, "stolen_cpu_seconds", None, ticks[7] / TICKS_PER_SECOND)
        memory_counters = dict(line.split() for line in Path("/proc/vmstat").read_text().splitlines())
        self.add_counter(sample, "disk_read_mib_total", None, int(memory_counters["pgpgin"]) / 1024)
        for name, process_id in self.machine.list_process_ids().items():
            role, _, index = name.partition("-")
            with contextlib.suppress(OSError):
                fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
                self.add_counter(sample, f"{role}_cpu_seconds", process_id, (int(fields[11]) + int(fields[12])) / TICKS_PER_SECOND)
            if role == "node":
                metrics = read_metrics(self.machine, NODE_PORT + int(index))
                for counter in metrics.keys() & NODE_COUNTERS:
                    self.add_counter(sample, counter, process_id, metrics[counter])
            elif role == "manager" and (metrics := read_metrics(self.machine, MANAGER_PORT)).get("manager_is_leader") == 1:
                sample["degraded_partitions"] = metrics['partitions{health="degraded"}'] + metrics['partitions{health="unavailable"}']
                sample["moving_partitions"] = metrics["partitions_moving"]
        return sample

    def add_counter(self, sample: Sample, name: str, source: object, value: float) -> None:
        sample[name] += value - self.counters.get((name, source), value)
        self.counters[name, source] = value
