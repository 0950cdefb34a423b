"""Shows where the machines' time goes, and which machines are the slowest."""
import collections
import json
import math
import re
import statistics
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path

from .samples import Sample

SLOWEST_COUNT = 5
CALM_SECONDS_IN_A_ROW = 5


@dataclass(frozen=True)
class Usage:
    """The sums of one machine's counters over an interval."""

    totals: dict[str, float]

    @staticmethod
    def sum_samples(samples: list[Sample], start_time: float, end_time: float) -> "Usage":
        totals: dict[str, float] = collections.defaultdict(float)
        for sample in samples:
            if start_time < sample["time"] <= end_time:
                for name, value in sample.items():
                    totals[name] += value
        return Usage(totals)

    def get_rate(self, *names: str) -> float:
        return sum(self.totals[name] for name in names) / self.totals["elapsed_seconds"]

    def get_mean_millis(self, histogram: str) -> float:
        count = self.totals[f"{histogram}_duration_seconds_count"]
        return 1000 * self.totals[f"{histogram}_duration_seconds_sum"] / count if count else 0


Measure = tuple[str, Callable[[Usage], float]]


def measure_rate(label: str, *names: str) -> Measure:
    return label, lambda usage: usage.get_rate(*names)


MACHINE_MEASURES = (measure_rate("Cores in user mode", "user_seconds"), measure_rate("Cores in the kernel", "kernel_seconds"), measure_rate("Cores in interrupts", "interrupt_seconds"),
                    measure_rate("Cores that the hypervisor took", "stolen_seconds"), measure_rate("Idle cores, waiting for a disk", "disk_wait_seconds"), measure_rate("Other idle cores", "idle_seconds"),
                    measure_rate("Sent, MiB/s", "sent_mib"), measure_rate("Sent packets/s", "sent_packets"))
REQUEST_TIME: Measure = ("Mean request inside a node, ms", lambda usage: usage.get_mean_millis("request"))
SYNC_TIME: Measure = ("Mean sync, ms", lambda usage: usage.get_mean_millis("journal_sync"))
REQUEST_RATE = measure_rate("Requests/s", "requests_total")
LOOP_RUN = measure_rate("Event loops: running, cores", "node_loop_run_seconds")
LOOP_QUEUE = measure_rate("Event loops: waiting for a CPU, cores", "node_loop_queue_seconds")
SERVER_MEASURES = (*MACHINE_MEASURES, measure_rate("Nodes: user mode, cores", "node_user_seconds"), measure_rate("Nodes: kernel, cores", "node_kernel_seconds"), LOOP_RUN, LOOP_QUEUE,
                   measure_rate("Journal: running, cores", "node_journal_run_seconds"), measure_rate("Journal: waiting for a CPU, cores", "node_journal_queue_seconds"),
                   measure_rate("Feed threads, cores", "node_feed_run_seconds"), measure_rate("Store and archive threads, cores", "node_store_run_seconds"),
                   measure_rate("Collector and compilers, cores", "node_jvm_run_seconds"), measure_rate("Fraction of time with disk I/O", "disk_busy_seconds"),
                   measure_rate("Disk writes, MiB/s", "disk_written_mib"), measure_rate("Disk reads, MiB/s", "disk_read_mib_total"), measure_rate("Syncs/s", "journal_syncs_total"), SYNC_TIME, REQUEST_RATE, REQUEST_TIME)
WORKER_MEASURES = (*MACHINE_MEASURES, measure_rate("Gateway, cores", "gateway_user_seconds", "gateway_kernel_seconds"), measure_rate("Its loop: waiting for a CPU, cores", "gateway_loop_queue_seconds"))
SLOWEST_MEASURES = (REQUEST_TIME, REQUEST_RATE, measure_rate("Stolen cores", "stolen_seconds"), measure_rate("Idle cores", "idle_seconds", "disk_wait_seconds"), LOOP_RUN, LOOP_QUEUE, SYNC_TIME)


def format_table(header: Iterable[object], rows: Iterable[Iterable[object]]) -> list[str]:
    columns = list(header)
    lines: list[Iterable[object]] = [columns, ["---"] * len(columns), *rows]
    return ["", *("| " + " | ".join(map(str, line)) + " |" for line in lines)]


def format_number(value: float) -> str:
    return f"{value:,.0f}" if value >= 100 else f"{value:.1f}" if value >= 10 else f"{value:.2f}"


def format_distribution(label: str, values: Iterable[float]) -> tuple[str, ...]:
    ordered = sorted(values)
    return (label, *(format_number(ordered[math.ceil(fraction * len(ordered)) - 1]) for fraction in (0.5, 0.9, 1)))


def format_usage(title: str, measures: Iterable[Measure], usages: dict[str, Usage]) -> list[str]:
    if not usages:
        return []
    return format_table((f"{title} ({len(usages)})", "Median", "90%", "Highest"), (format_distribution(label, map(measure, usages.values())) for label, measure in measures))


def format_slowest_servers(usages: dict[str, Usage]) -> list[str]:
    slowest = sorted(usages, key=lambda address: -REQUEST_TIME[1](usages[address]))[:SLOWEST_COUNT]
    return format_table(("Slowest servers", *(label for label, _ in SLOWEST_MEASURES)), ((address, *(format_number(measure(usages[address])) for _, measure in SLOWEST_MEASURES)) for address in slowest))


def read_preload_seconds(log: Path) -> float:
    return sum(map(float, re.findall(r"^preload .* in ([\d.]+) s$", log.read_text(), re.MULTILINE)))


def read_second_percentiles(log: Path) -> list[float]:
    """Returns a generator's p99 in each second. It is infinite if over 1% of the calls failed."""
    seconds = (json.loads(line) for line in log.read_text().splitlines() if line.startswith('{"second"'))
    return [math.inf if second["p99_ms"] is None else second["p99_ms"] for second in seconds]


def count_seconds_until_calm(percentiles: list[float]) -> int:
    """A generator is calm once its p99 stays within twice its median."""
    limit = 2 * statistics.median(percentiles)
    return next((second for second in range(len(percentiles)) if max(percentiles[second : second + CALM_SECONDS_IN_A_ROW]) <= limit), len(percentiles))


def format_phases(collected: Path, workers: list[str]) -> list[str]:
    percentiles = [values for address in workers for log in collected.glob(f"{address}/bench.log") if (values := read_second_percentiles(log))]
    phases = (("Start until a server's nodes are ready, s", [float(file.read_text()) for file in collected.glob("*/start-seconds.txt")]),
              ("A generator's share of the preload, s", [seconds for log in collected.glob("*/bench.log") if (seconds := read_preload_seconds(log))]),
              ("Start of the load until a worker machine's p99 is calm, s", list(map(count_seconds_until_calm, percentiles))),
              ("A worker machine's p99 in its median second, ms", list(map(statistics.median, percentiles))))
    return format_table(("Phase", "Half of the machines", "90%", "The last"), (format_distribution(label, values) for label, values in phases if values))


def format_breakdown(samples_by_address: dict[str, list[Sample]], servers: list[str], workers: list[str], readers: list[str], start_time: float, end_time: float) -> list[str]:
    def sum_usages(addresses: list[str]) -> dict[str, Usage]:
        usages = {address: Usage.sum_samples(samples_by_address.get(address, []), start_time, end_time) for address in addresses}
        return {address: usage for address, usage in usages.items() if usage.totals["elapsed_seconds"]}

    return [*format_usage("Servers", SERVER_MEASURES, sum_usages(servers)), *format_slowest_servers(sum_usages(servers)),
            *format_usage("Worker machines", WORKER_MEASURES, sum_usages(workers)), *format_usage("Reader machines", MACHINE_MEASURES, sum_usages(readers))]
