"""Turns the collected files of a run into a table and a timeline."""
import csv
import gzip
import itertools
import json
import math
import statistics
import subprocess
import sys
from datetime import datetime
from pathlib import Path

from .breakdown import format_breakdown, format_phases, format_table
from .bundle import Bundle
from .samples import SAMPLE_INTERVAL_SECONDS, Sample
from .scenarios import Scenario
from .stages import format_percentiles, format_stages, read_millis

Row = dict[str, str]
QUEUED_METRICS = ("lock_wait", "lock_takeover", "feed_lag", "impaired_feed_lag", "generator_lateness")
MEMBERSHIP_COUNTERS = ("evictions_proposed", "failovers", "handovers_proposed")
MIN_CLOCK_ERROR_MILLIS = 50
HEADER = ("Window", "Operations/s", "Get p50 / p99", "Put p50 / p99", "Feed lag p99", "Stall", "Failed", "Leases lost", "Connections reopened",
          "Evictions / failovers / handovers", "Refusals", "Disk reads, MiB/s", "Calm after, s", "Partition-seconds with three replicas, %", "Moves end after, s")


def parse_millis(row: Row, column: str) -> float:
    """An empty cell is the latency of a failed request."""
    return float(row[column] or math.inf)


def get_median(rows: list[Row], column: str) -> float:
    return statistics.median(parse_millis(row, column) for row in rows)


def get_unix_seconds(row: Row) -> float:
    return datetime.fromisoformat(row["time"]).timestamp()


def format_window(name: str, rows: list[Row], samples: list[Sample], calm_put_p99: float, partition_count: int) -> tuple[object, ...]:
    """The rate and each percentile are medians over the window's seconds, and the stall is its longest request."""
    start_time = get_unix_seconds(rows[0])
    samples = [sample for sample in samples if 0 < sample["time"] - start_time <= len(rows)]

    def sum_column(column: str) -> int:
        return sum(int(row[column]) for row in rows)

    def sum_counter(counter: str) -> int:
        return round(sum(sample.get(f"{counter}_total", 0) for sample in samples))

    def format_end(times: list[float]) -> str:
        end = max(times, default=start_time) - start_time
        return f"over {len(rows)}" if end >= len(rows) - SAMPLE_INTERVAL_SECONDS else f"{end:.0f}"

    stall = max(parse_millis(row, column) for row in rows for column in row if column.endswith("_max_ms") and not column.startswith(QUEUED_METRICS))
    degraded_counts = [sample["degraded_partitions"] for sample in samples if "degraded_partitions" in sample]
    # Five seconds in a row keep a single slow second from counting as a disturbance.
    slow_times = [get_unix_seconds(row) + 3 for index, row in enumerate(rows[:-4]) if get_median(rows[index : index + 5], "put_p99_ms") > 2 * calm_put_p99]
    return (name, round(get_median(rows, "operations")), *(f"{get_median(rows, f'{kind}_p50_ms'):.1f} / {get_median(rows, f'{kind}_p99_ms'):.0f}" for kind in ("get", "put")),
            f"{get_median(rows, 'feed_lag_p99_ms'):.0f}", f"{stall:.0f}", sum_column("failures"), sum_column("leases_lost"), sum_column("connections_reopened"),
            " / ".join(str(sum_counter(counter)) for counter in MEMBERSHIP_COUNTERS), sum_counter("overload_refusals"),
            sum_counter("disk_read_mib") // len(rows), format_end(slow_times),
            f"{100 - 100 * statistics.mean(degraded_counts) / partition_count:.2f}" if degraded_counts else "",
            format_end([sample["time"] for sample in samples if sample.get("moving_partitions")]))


def write_timeline(file: Path, rows: list[Row], samples: list[Sample], events: dict[int, str]) -> None:
    degraded = {round(sample["time"]) // SAMPLE_INTERVAL_SECONDS: sample["degraded_partitions"] for sample in samples if "degraded_partitions" in sample}
    with open(file, "w", newline="") as output:
        writer = csv.DictWriter(output, [*rows[0], "event", "degraded_partitions"])
        writer.writeheader()
        for row in rows:
            second = round(get_unix_seconds(row))
            writer.writerow(row | {"event": events.get(second, ""), "degraded_partitions": degraded.get(second // SAMPLE_INTERVAL_SECONDS, "")})


def write_report(bundle: Bundle, scenario: Scenario, origin_time: int, collected: Path, output_directory: Path) -> int:
    """Returns the exit code of the first check that did not pass, or 1 if a call failed or a lease was lost, also in the cold start."""
    output_directory.mkdir(parents=True)
    merged = collected.with_suffix(".merged")
    merge = subprocess.run([bundle.launcher, "bench", "merge", collected, f"--output={merged}"], stdout=subprocess.PIPE, text=True)
    if not (merged / "timeline.csv").exists():
        for log in collected.glob("*/bench.log"):
            if not any(log.parent.glob("*.result.json")):
                print(log.parent.name, *log.read_text().splitlines()[-2:])
        return merge.returncode
    samples_by_address = {file.parent.name: json.loads(file.read_text()) for file in collected.glob("*/samples.json")}
    samples = [sample for machine_samples in samples_by_address.values() for sample in machine_samples]
    with open(merged / "timeline.csv") as file:
        rows = list(csv.DictReader(file))
    inventory = bundle.inventory
    is_preload = scenario.name == "preload"
    # The last window includes the calls that end after the run, and the load that follows a preload.
    starts = [(0, "cold start"), (origin_time, "calm"), *((origin_time + second, fault.name) for second, fault in scenario.list_fault_seconds()), (sys.maxsize, "")]
    windows = [(name, selected) for (start, name), (end, _) in itertools.pairwise(starts) if (selected := [row for row in rows if start <= round(get_unix_seconds(row)) < end])]
    calm_put_p99 = get_median(dict(windows).get("calm", rows), "put_p99_ms")
    lines = format_table(HEADER, (format_window(name, window_rows, samples, calm_put_p99, inventory.partitions) for name, window_rows in [*windows, ("whole run", rows)]))
    earlier_counts = (round(sum(sample.get(f"earlier_{counter}_total", 0) for sample in samples)) for counter in MEMBERSHIP_COUNTERS)
    offsets = [float(file.read_text()) for address in inventory.list_generators() for file in collected.glob(f"{address}/clock-offset.txt")]
    clock_error_millis = math.ceil(1000 * (max(offsets) - min(offsets)))
    lines += ["", "Evictions / failovers / handovers from the nodes' start until this run: " + " / ".join(map(str, earlier_counts)),
              f"Largest difference between two generators' clocks at the end: {clock_error_millis}"]
    lines += format_phases(collected, inventory.workers)
    lines += format_breakdown(samples_by_address, inventory.servers, inventory.workers, inventory.readers, origin_time, get_unix_seconds(rows[0]) if is_preload else origin_time + scenario.calm_seconds)
    lines += format_stages(collected)
    write_timeline(output_directory / "timeline.csv", rows, samples, dict(starts[2:-1]))
    (output_directory / "summary.txt").write_text(merge.stdout)
    (output_directory / "report.md").write_text("\n".join([*lines[1:], ""]))
    with gzip.open(output_directory / "samples.json.gz", "wt") as output:
        json.dump(samples_by_address, output)
    print("\n".join(lines), flush=True)
    if is_preload:
        return merge.returncode
    check = subprocess.run([bundle.launcher, "check", merged, f"--clock-error={max(clock_error_millis, MIN_CLOCK_ERROR_MILLIS)}ms"], stdout=subprocess.PIPE, text=True)
    (output_directory / "check.txt").write_text(check.stdout)
    print(check.stdout)
    return merge.returncode or check.returncode or int(any(int(row["failures"]) or int(row["leases_lost"]) for row in rows))


def write_floor_report(collected: Path, output_directory: Path) -> None:
    files = list(collected.glob("*/floor.txt"))
    cells = [f"{kind} p50 / p99: {format_percentiles(read_millis(files, kind))} ms" for kind in ("get", "put", "unconfirmed_get", "fenced_put")]
    output_directory.mkdir(parents=True)
    (output_directory / "report.md").write_text("Floor: " + ", ".join(cells) + "\n")
    print("Floor:", ", ".join(cells))
