"""Runs the factory workload at one rate, and judges it by the latency limits."""
import collections
import contextlib
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TextIO

from .cluster import NODE_COUNT, Cluster, pin_command
from .probes import LOOP_TRACEPOINTS, NODE_TRACEPOINTS, count_events, find_loop_threads, profile_process
from .stalls import find_critical_threads, print_stalls, record_trace
from .usage import COMPONENTS, Sampler, read_collector_stalls, select_cause

OPERATIONS_AT_SCALE_1 = 350_000
GOODPUT_INTERVAL_SECONDS = 5
MAX_P99_MILLIS = 10
MAX_FEED_LAG_MILLIS = 250
UNLIMITED_METRICS = ("lock_wait", "lock_takeover", "generator_lateness")

Row = dict[str, Any]


@dataclass(frozen=True)
class Generator:
    """Two processes on separate CPUs, so that the feed readers do not delay the clients whose latency is measured."""

    launcher: Path
    load_cores: Sequence[int]
    reader_cores: Sequence[int]
    options: Sequence[str]


@dataclass(frozen=True)
class Probes:
    counters: bool
    stalls: bool
    profile_directory: Path | None
    profile_event: str
    profiled_processes: Sequence[str]


@dataclass(frozen=True)
class Trial:
    rate_per_core: int
    seconds: list[Row]
    summary: Row
    # The wall-clock time at which second 0 began.
    origin_time: float

    def list_misses(self) -> list[str]:
        slow_metrics = [name for name, metric in self.summary["metrics"].items()
                        if name not in UNLIMITED_METRICS and exceeds_limit(metric["p99_ms"], MAX_FEED_LAG_MILLIS if name == "feed_lag" else MAX_P99_MILLIS)]
        misses = [f"the p99 of {slow_metrics[0] if len(slow_metrics) == 1 else f'{len(slow_metrics)} metrics'}"] if slow_metrics else []
        counts = {
            "failed requests": self.summary["failures"],
            "failed requests in the warm-up": sum(row["failures"] for row in self.seconds if row["second"] < 0),
            "lost leases": self.summary["leases_lost"],
            "violations": self.summary["violations"],
            "incomplete checks": len(self.summary["incomplete_checks"]),
        }
        return misses + [f"{count} {name}" for name, count in counts.items() if count]


def exceeds_limit(millis: float | None, limit_millis: float) -> bool:
    """A percentile is None if failed requests make it infinite."""
    return millis is None or millis > limit_millis


def run_trial(cluster: Cluster, generator: Generator, probes: Probes, rate_per_core: int, duration_seconds: int) -> Trial:
    core_count = sum(map(len, cluster.node_cores))
    sampler = Sampler(cluster)
    sampler.start()
    counts: collections.Counter[str] = collections.Counter()
    rows: list[Row] = []
    origin_time = float("inf")
    node_ids = cluster.list_node_process_ids()
    roles = find_critical_threads(node_ids)
    with contextlib.ExitStack() as cleanup:
        # In memory, because a trace on the disk would delay the syncs.
        output_directory = cleanup.enter_context(tempfile.TemporaryDirectory(prefix="tenure-trial-", dir="/dev/shm" if probes.stalls else None))
        options = ["--json", "--scale", rate_per_core * core_count / OPERATIONS_AT_SCALE_1, "--duration", f"{duration_seconds}s", "--output", output_directory,
                   "--reader-shards", 1, "--start-at", int(time.time()), *cluster.client_options, *generator.options]
        log = cleanup.enter_context(open(log_path := Path(output_directory, "generator.log"), "a"))
        load = start_shard(generator.launcher, generator.load_cores, [*options, "--shard", "0/2"], subprocess.PIPE, log, cleanup)
        readers = start_shard(generator.launcher, generator.reader_cores, [*options, "--shard", "1/2"], subprocess.DEVNULL, log, cleanup)
        running_probes = cleanup.enter_context(contextlib.ExitStack())
        for line in load.stdout or ():
            if "second" in (row := json.loads(line)):
                rows.append(row)
                origin_time = min(origin_time, time.time() - row["second"] - 1)
                if row["second"] == -1:
                    start_probes(probes, cluster, {"load": load.pid, "readers": readers.pid}, f"{rate_per_core}", counts, running_probes)
                    if probes.stalls:
                        running_probes.enter_context(record_trace(node_ids, roles, [core for cores in cluster.node_cores for core in cores], Path(output_directory)))
                elif row["second"] == duration_seconds - 1:
                    running_probes.close()
        sampler.stopped.set()
        sampler.join()
        cluster.check_processes()
        results = [Path(output_directory, f"shard-{index}.result.json") for index in range(2)]
        for path, process in zip(results, (load, readers), strict=True):
            process.wait()
            if not path.exists():
                raise SystemExit(f"'tenure bench' exited with code {process.returncode} and no result:\n{log_path.read_text()[-1500:]}")
        generator_cpus = [json.loads(path.read_text())["shards"][0]["cpu_nanos"] / 1e9 / duration_seconds for path in results]
        merge = subprocess.run([generator.launcher, "bench", "merge", "--json", output_directory], stdout=subprocess.PIPE, text=True)
        trial = Trial(rate_per_core, rows, json.loads(merge.stdout.splitlines()[-1]), origin_time)
        print_latencies(trial, duration_seconds)
        if trial.summary["failures"]:
            print_goodput(trial)
        print_costs(trial, sampler, duration_seconds, generator_cpus)
        if cluster.shape.nodes_per_host > 1:
            print_host_costs(cluster, sampler)
        if counts:
            print_counts(trial, NODE_COUNT * cluster.shape.nodes_per_host, counts)
        print_slow_seconds(trial, sampler, cluster)
        if probes.stalls:
            print_stalls(roles, Path(output_directory))
    sys.stdout.flush()
    return trial


def start_shard(launcher: Path, cores: Sequence[int], options: Sequence[object], stdout: int, log: TextIO, cleanup: contextlib.ExitStack) -> subprocess.Popen[str]:
    process = cleanup.enter_context(subprocess.Popen(pin_command(cores, [launcher, "bench", *options]), stdout=stdout, stderr=log, text=True))
    cleanup.callback(process.kill)
    return process


def start_probes(probes: Probes, cluster: Cluster, generator_ids: dict[str, int], label: str, counts: collections.Counter[str], cleanup: contextlib.ExitStack) -> None:
    node_ids = cluster.list_node_process_ids()
    if probes.profile_directory:
        for name, process_id in ({"node-0": node_ids[0]} | generator_ids).items():
            if name in probes.profiled_processes:
                cleanup.enter_context(profile_process(process_id, probes.profile_event, probes.profile_directory / f"{name}-{label}.collapsed"))
    if probes.counters:
        cleanup.enter_context(count_events(LOOP_TRACEPOINTS, "--tid", [thread_id for process_id in node_ids for thread_id in find_loop_threads(process_id)], counts))
        cleanup.enter_context(count_events(NODE_TRACEPOINTS, "--pid", node_ids, counts))
        start_time = time.monotonic()
        cleanup.callback(lambda: counts.update(millis=round((time.monotonic() - start_time) * 1000)))


def print_counts(trial: Trial, loop_count: int, counts: collections.Counter[str]) -> None:
    operation_count = max(1, trial.summary["ops_per_second"] * counts["millis"] / 1000)
    print(f"  a loop polls every {loop_count * counts['millis'] * 1000 / max(1, counts['polls']):.0f} us. Per 100 operations:",
          ", ".join(f"{label} {100 * counts[label] / operation_count:.1f}" for label in (*LOOP_TRACEPOINTS, *NODE_TRACEPOINTS)))


def print_latencies(trial: Trial, duration_seconds: int) -> None:
    misses = trial.list_misses()
    print(f"{trial.rate_per_core} per core for {duration_seconds} s: {trial.summary['ops_per_second']} operations/s,",
          "misses: " + ", ".join(misses) if misses else "inside the limits", *trial.summary["errors"][:1], *trial.summary["violation_examples"][:1])
    print("  p50/p99 ms:", ", ".join(f"{name} {metric['p50_ms']}/{metric['p99_ms']}" for name, metric in trial.summary["metrics"].items()))


def print_goodput(trial: Trial) -> None:
    intervals = [trial.seconds[index : index + GOODPUT_INTERVAL_SECONDS] for index in range(0, len(trial.seconds), GOODPUT_INTERVAL_SECONDS)]
    print(f"  thousands completed/failed per second, every {GOODPUT_INTERVAL_SECONDS} s:",
          *("/".join(f"{sum(row[key] for row in rows) / len(rows) / 1000:.0f}" for key in ("operations", "failures")) for rows in intervals))


def print_costs(trial: Trial, sampler: Sampler, duration_seconds: int, generator_cpus: Sequence[float]) -> None:
    nodes = sampler.compute_shares(trial.origin_time, trial.origin_time + duration_seconds)
    micros = {name: sum(node[name] for node in nodes) * 1e6 / max(1, trial.summary["ops_per_second"]) for name, _, _ in COMPONENTS}
    print(f"  CPU per operation in us (floor): {sum(micros.values()):.1f} ({sum(floor for _, _, floor in COMPONENTS):.1f}):",
          ", ".join(f"{name} {micros[name]:.1f} ({floor})" for name, _, floor in COMPONENTS))
    print(f"  CPUs: servers {sum(node[name] for node in nodes for name in micros):.2f}, busiest event loop {max(node['event loop'] for node in nodes):.2f},"
          f" longest run-queue wait of a loop {max(node['event loop queue'] for node in nodes):.2f},"
          f" taken by the host {sum(node['steal'] for node in nodes):.2f}, load {generator_cpus[0]:.1f}, readers {generator_cpus[1]:.1f}; load average {os.getloadavg()[0]:.0f}")


def print_host_costs(cluster: Cluster, sampler: Sampler) -> None:
    """ZGC's heap is shared memory, so RssAnon is the rest."""
    statuses = "".join(Path(f"/proc/{process_id}/status").read_text() for process_id in cluster.list_node_process_ids())
    anonymous_kib, thread_count = (sum(map(int, re.findall(rf"^{key}:\s+(\d+)", statuses, re.MULTILINE))) // NODE_COUNT for key in ("RssAnon", "Threads"))
    compiler_seconds = sum(totals["compiler"] for totals in sampler.totals) / NODE_COUNT
    print(f"  per host: {anonymous_kib >> 10} MiB outside the heap, {thread_count} threads, {compiler_seconds:.0f} s of compilation since the start")


def print_slow_seconds(trial: Trial, sampler: Sampler, cluster: Cluster) -> None:
    stall_times = read_collector_stalls(cluster.directory)
    rows_by_cause: dict[str, list[Row]] = collections.defaultdict(list)
    for row in trial.seconds:
        if row["second"] >= 0 and row["operations"] + row["failures"] > 0 and exceeds_limit(row["p99_ms"], MAX_P99_MILLIS):
            # A line is printed a little after its second, and a request is slow before it is answered.
            start_time, end_time = trial.origin_time + row["second"] - 0.5, trial.origin_time + row["second"] + 1
            cause = select_cause(sampler.compute_shares(start_time, end_time), any(start_time <= stall <= end_time for stall in stall_times),
                                 (row.get("generator_lateness_p99_ms") or 0) > MAX_P99_MILLIS / 2)
            rows_by_cause[cause].append(row)
    for cause, rows in sorted(rows_by_cause.items(), key=lambda item: -len(item[1])):
        worst = sorted(rows, key=lambda row: -(row["p99_ms"] or float("inf")))[:5]
        print(f"  {len(rows)} s with p99 over {MAX_P99_MILLIS} ms: {cause}. Worst (second: ms):", ", ".join(f"{row['second']}: {row['p99_ms']}" for row in worst))
