"""Runs the factory workload at one rate, and judges it by the latency limits."""
import collections
import json
import os
import subprocess
import sys
import time
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

from .cluster import Cluster, pin_command
from .usage import COMPONENTS, Sampler, read_collector_stalls, select_cause

OPERATIONS_AT_SCALE_1 = 350_000
GOODPUT_INTERVAL_SECONDS = 5
MAX_P99_MILLIS = 10
MAX_FEED_LAG_MILLIS = 250
UNLIMITED_METRICS = ("lock_wait", "lock_takeover", "generator_lateness")

Row = dict[str, Any]


@dataclass(frozen=True)
class Trial:
    rate_per_core: int
    seconds: list[Row]
    summary: Row
    # The wall-clock time at which second 0 began.
    origin_time: float

    def list_misses(self) -> list[str]:
        misses = [f"{name} p99 {metric['p99_ms']} ms" for name, metric in self.summary["metrics"].items()
                  if name not in UNLIMITED_METRICS and exceeds_limit(metric["p99_ms"], MAX_FEED_LAG_MILLIS if name == "feed_lag" else MAX_P99_MILLIS)]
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


def run_trial(cluster: Cluster, generator_cores: Sequence[int], rate_per_core: int, duration_seconds: int, bench_options: Sequence[str]) -> Trial:
    core_count = sum(map(len, cluster.node_cores))
    command = [cluster.shape.launcher, "bench", "--json", "--scale", rate_per_core * core_count / OPERATIONS_AT_SCALE_1,
               "--duration", f"{duration_seconds}s", *cluster.client_options, *bench_options]
    sampler = Sampler(cluster)
    sampler.start()
    rows: list[Row] = []
    origin_time = float("inf")
    with subprocess.Popen(pin_command(generator_cores, command), stdout=subprocess.PIPE, text=True) as generator:
        for line in generator.stdout or ():
            rows.append(json.loads(line))
            if "second" in rows[-1]:
                origin_time = min(origin_time, time.time() - rows[-1]["second"] - 1)
    sampler.stopped.set()
    sampler.join()
    cluster.check_processes()
    if not rows or "metrics" not in rows[-1]:
        raise SystemExit(f"'tenure bench' exited with code {generator.returncode} and no summary")
    trial = Trial(rate_per_core, rows[:-1], rows[-1], origin_time)
    print_latencies(trial, duration_seconds)
    if trial.summary["failures"]:
        print_goodput(trial)
    print_costs(trial, sampler, duration_seconds)
    print_slow_seconds(trial, sampler, cluster)
    sys.stdout.flush()
    return trial


def print_latencies(trial: Trial, duration_seconds: int) -> None:
    misses = trial.list_misses()
    print(f"{trial.rate_per_core} per core for {duration_seconds} s: {trial.summary['ops_per_second']} operations/s,",
          "misses: " + ", ".join(misses) if misses else "inside the limits", *trial.summary["errors"][:1], *trial.summary["violation_examples"][:1])
    print("  p50/p99 ms:", ", ".join(f"{name} {metric['p50_ms']}/{metric['p99_ms']}" for name, metric in trial.summary["metrics"].items()))


def print_goodput(trial: Trial) -> None:
    intervals = [trial.seconds[index : index + GOODPUT_INTERVAL_SECONDS] for index in range(0, len(trial.seconds), GOODPUT_INTERVAL_SECONDS)]
    print(f"  thousands completed/failed per second, every {GOODPUT_INTERVAL_SECONDS} s:",
          *("/".join(f"{sum(row[key] for row in rows) / len(rows) / 1000:.0f}" for key in ("operations", "failures")) for rows in intervals))


def print_costs(trial: Trial, sampler: Sampler, duration_seconds: int) -> None:
    nodes = sampler.compute_shares(trial.origin_time, trial.origin_time + duration_seconds)
    micros = {name: sum(node[name] for node in nodes) * 1e6 / max(1, trial.summary["ops_per_second"]) for name, _, _ in COMPONENTS}
    print(f"  CPU per operation in us (floor): {sum(micros.values()):.1f} ({sum(floor for _, _, floor in COMPONENTS):.1f}):",
          ", ".join(f"{name} {micros[name]:.1f} ({floor})" for name, _, floor in COMPONENTS))
    print(f"  CPUs: servers {sum(node[name] for node in nodes for name in micros):.2f}, busiest event loop {max(node['event loop'] for node in nodes):.2f},"
          f" longest run-queue wait of a loop {max(node['event loop queue'] for node in nodes):.2f},"
          f" taken by the host {sum(node['steal'] for node in nodes):.2f}, generator {trial.summary['generator_cores']}; load average {os.getloadavg()[0]:.0f}")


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
