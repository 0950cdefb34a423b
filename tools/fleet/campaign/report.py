"""Turns the collected files of a run into a table and a timeline."""
import csv
import json
import math
import statistics
import subprocess
from datetime import datetime
from pathlib import Path

from .bundle import Bundle
from .samples import SAMPLE_INTERVAL_SECONDS, Sample
from .scenarios import Scenario
from .stages import format_percentiles, format_stages, read_millis

Row = dict[str, str]
QUEUED_METRICS = ("lock_wait", "lock_takeover", "feed_lag", "impaired_feed_lag", "generator_lateness")
HEADER = ("Window", "Operations/s", "Get p50 / p99", "Put p50 / p99", "Feed lag p99", "Stall", "Failed", "Leases lost", "Connections reopened",
          "Evictions / failovers / handovers", "Refusals", "Disk reads, MiB/s", "Calm after, s", "Three replicas after, s", "Moves end after, s")


def parse_millis(row: Row, column: str) -> float:
    """An empty cell is the latency of a failed request."""
    return float(row[column] or math.inf)


def get_median(rows: list[Row], column: str) -> float:
    return statistics.median(parse_millis(row, column) for row in rows)


def get_unix_seconds(row: Row) -> float:
    return datetime.fromisoformat(row["time"]).timestamp()


def format_window(name: str, rows: list[Row], samples: list[Sample], calm_put_p99: float) -> tuple[object, ...]:
    """A percentile is the median over the window's seconds, and the stall is its longest request."""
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
    # Five seconds in a row keep a single slow second from counting as a disturbance.
    slow_times = [get_unix_seconds(row) + 3 for index, row in enumerate(rows[:-4]) if get_median(rows[index : index + 5], "put_p99_ms") > 2 * calm_put_p99]
    return (name, sum_column("operations") // len(rows), *(f"{get_median(rows, f'{kind}_p50_ms'):.1f} / {get_median(rows, f'{kind}_p99_ms'):.0f}" for kind in ("get", "put")),
            f"{get_median(rows, 'feed_lag_p99_ms'):.0f}", f"{stall:.0f}", sum_column("failures"), sum_column("leases_lost"), sum_column("connections_reopened"),
            " / ".join(str(sum_counter(counter)) for counter in ("evictions_proposed", "failovers", "handovers_proposed")), sum_counter("overload_refusals"),
            sum_counter("disk_read_mib") // len(rows), format_end(slow_times),
            *(format_end([sample["time"] for sample in samples if sample.get(gauge)]) for gauge in ("degraded_partitions", "moving_partitions")))


def format_table(rows: list[tuple[object, ...]]) -> list[str]:
    return ["| " + " | ".join(map(str, row)) + " |" for row in (HEADER, ("---",) * len(HEADER), *rows)]


def format_cores(role: str, samples: list[Sample]) -> str:
    names = sorted({name for sample in samples for name in sample if name.endswith("_cpu_seconds")})
    return f"Cores per {role}: " + ", ".join(
        f"{name.removesuffix('_cpu_seconds')} {statistics.mean(sample.get(name, 0) for sample in samples) / SAMPLE_INTERVAL_SECONDS:.2f}" for name in names)


def format_node_times(samples: list[Sample]) -> str:
    def get_mean_millis(histogram: str) -> float:
        seconds, count = (sum(sample.get(f"{histogram}_duration_seconds_{suffix}", 0) for sample in samples) for suffix in ("sum", "count"))
        return 1000 * seconds / count if count else math.nan

    return f"Mean time inside a node: request {get_mean_millis('request'):.2f}, journal sync {get_mean_millis('journal_sync'):.2f}"


def write_timeline(file: Path, rows: list[Row], samples: list[Sample], events: dict[int, str]) -> None:
    degraded = {round(sample["time"]) // SAMPLE_INTERVAL_SECONDS: sample["degraded_partitions"] for sample in samples if "degraded_partitions" in sample}
    with open(file, "w", newline="") as output:
        writer = csv.DictWriter(output, [*rows[0], "event", "degraded_partitions"])
        writer.writeheader()
        for row in rows:
            second = round(get_unix_seconds(row))
            writer.writerow(row | {"event": events.get(second, ""), "degraded_partitions": degraded.get(second // SAMPLE_INTERVAL_SECONDS, "")})


def write_report(bundle: Bundle, scenario: Scenario, origin_time: int, collected: Path, output_directory: Path) -> int:
    """Returns the exit code of the first check that did not pass."""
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
    end_time = origin_time + scenario.get_duration_seconds()
    starts = [(0, "cold start"), (origin_time, "calm"), *((origin_time + second, fault.name) for second, fault in scenario.list_fault_seconds()), (end_time, "")]
    windows = [(name, selected) for (start, name), (end, _) in zip(starts, starts[1:], strict=False) if (selected := [row for row in rows if start <= round(get_unix_seconds(row)) < end])]
    calm_put_p99 = get_median(dict(windows).get("calm", rows), "put_p99_ms")
    lines = format_table([format_window(name, window_rows, samples, calm_put_p99) for name, window_rows in windows]) + [""]
    inventory = bundle.inventory
    for role, addresses in (("server", inventory.servers), ("worker machine", inventory.workers), ("reader machine", inventory.readers)):
        lines.append(format_cores(role, [sample for address in addresses for sample in samples_by_address.get(address, []) if 0 < sample["time"] - origin_time <= scenario.calm_seconds]))
    lines.append(format_node_times([sample for sample in samples if 0 < sample["time"] - origin_time <= scenario.calm_seconds]))
    offsets = [float(file.read_text()) for file in collected.glob("*/clock-offset.txt")]
    lines.append(f"Largest difference between two clocks at the end: {1000 * (max(offsets) - min(offsets)):.0f}; the checks assume at most 50")
    lines += format_stages(collected)
    write_timeline(output_directory / "timeline.csv", rows, samples, dict(starts[2:-1]))
    (output_directory / "report.md").write_text("\n".join([*lines, "", "```", merge.stdout, "```", ""]))
    print("\n".join(lines), merge.stdout, sep="\n", flush=True)
    if scenario.name == "preload":
        return merge.returncode
    check = subprocess.run([bundle.launcher, "check", merged], stdout=subprocess.PIPE, text=True)
    (output_directory / "check.txt").write_text(check.stdout)
    print(check.stdout)
    return merge.returncode or check.returncode


def write_floor_report(collected: Path, output_directory: Path) -> None:
    files = list(collected.glob("*/floor.txt"))
    cells = [f"{kind} p50 / p99: {format_percentiles(read_millis(files, kind))} ms" for kind in ("get", "put")]
    output_directory.mkdir(parents=True)
    (output_directory / "report.md").write_text("Floor: " + ", ".join(cells) + "\n")
    print("Floor:", ", ".join(cells))
