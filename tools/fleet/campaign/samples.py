"""Samples a machine's CPU use and its processes' metrics."""
import collections
import contextlib
import threading
import time

from .inventory import HTTP_PORT_OFFSET, MANAGER_PORT, NODE_PORT
from .machine import Machine
from .resources import read_machine_counters, read_process_seconds, read_thread_seconds

SAMPLE_INTERVAL_SECONDS = 2
NODE_COUNTERS = ("evictions_proposed_total", "failovers_total", "handovers_proposed_total", "overload_refusals_total", "requests_total", "reads_delayed_total", "journal_syncs_total",
                 "request_duration_seconds_sum", "request_duration_seconds_count", "journal_sync_duration_seconds_sum", "journal_sync_duration_seconds_count")

Sample = dict[str, float]


def read_metrics(machine: Machine, port: int) -> dict[str, float]:
    """Returns each series, and under a metric's bare name the sum over its labels. Returns nothing for a process that does not answer."""
    lines = machine.fetch_text(machine.address, port + HTTP_PORT_OFFSET, "/metrics").splitlines()
    metrics: dict[str, float] = {}
    for series, _, value in (line.removeprefix("tenure_").rpartition(" ") for line in lines if line.startswith("tenure_")):
        for name in {series, series.partition("{")[0]}:
            metrics[name] = metrics.get(name, 0) + float(value)
    return metrics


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
        self.add_counter(sample, "elapsed_seconds", None, time.monotonic())
        for name, value in read_machine_counters().items():
            self.add_counter(sample, name, None, value)
        for name, process_id in self.machine.list_process_ids().items():
            role, _, index = name.partition("-")
            with contextlib.suppress(OSError):
                user_seconds, kernel_seconds = read_process_seconds(process_id)
                self.add_counter(sample, f"{role}_user_seconds", process_id, user_seconds)
                self.add_counter(sample, f"{role}_kernel_seconds", process_id, kernel_seconds)
                for counter, value in read_thread_seconds(process_id).items() if role in ("node", "gateway") else ():
                    self.add_counter(sample, f"{role}_{counter}", process_id, value)
            if role == "node":
                metrics = read_metrics(self.machine, NODE_PORT + int(index))
                for counter in metrics.keys() & NODE_COUNTERS:
                    if (counter, (process_id, index)) not in self.counters and not self.samples:
                        sample[f"earlier_{counter}"] += metrics[counter]
                    self.add_counter(sample, counter, (process_id, index), metrics[counter])  # Nodes can share a process.
            elif role == "manager" and (metrics := read_metrics(self.machine, MANAGER_PORT)).get("manager_is_leader") == 1:
                sample["degraded_partitions"] = metrics['partitions{health="degraded"}'] + metrics['partitions{health="unavailable"}']
                sample["moving_partitions"] = metrics["partitions_moving"]
        return sample

    def add_counter(self, sample: Sample, name: str, source: object, value: float) -> None:
        sample[name] += value - self.counters.get((name, source), value)
        self.counters[name, source] = value
