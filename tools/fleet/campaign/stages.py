"""Splits the latency of a get and a put into stages, by timing paths that differ by one stage."""
import collections
import json
import math
import subprocess
from pathlib import Path

from .inventory import GATEWAY_PORT
from .machine import Machine, sleep_until

PROBE_MACHINE_COUNT = 3
# Each path, and what it adds to the path that it is compared with.
PATHS = (
    ("network", "A round trip between two kernels"),
    ("direct_get", "A direct get: adds an idle client, TLS, and the node's queue and loop"),
    ("gateway_get", "A get through the gateway"),
    ("hottest_get", "A direct get in the hottest partition"),
    ("direct_put", "A direct put: adds the round trip to the slower secondary, its loop and its sync"),
    ("gateway_put", "A put through the gateway"),
    ("hottest_put", "A direct put in the hottest partition"),
)


def find_hottest_key(machine: Machine) -> str:
    changes = machine.run_admin_command("feed", "--from=latest", "--prefix=bench/", "--limit=2000", "--json").splitlines()
    [(key, _)] = collections.Counter(json.loads(change).get("key") for change in changes if '"put"' in change).most_common(1)
    return str(key)


def run_stage_probe(machine: Machine, start_time: int, end_time: int, directory: Path) -> None:
    inventory, bundle = machine.inventory, machine.bundle
    if machine.address not in inventory.workers[:PROBE_MACHINE_COUNT]:
        return
    sleep_until(start_time)
    # The probe runs on the JVM that the launcher found for the gateway.
    java = Path(f"/proc/{machine.find_process_id('gateway')}/exe").resolve()
    with open(directory / "stages.txt", "w") as output:
        subprocess.run([java, "-XX:+UseSerialGC", "-Xmx256m", "--enable-native-access=ALL-UNNAMED", "--sun-misc-unsafe-memory-access=allow", "-cp", f"{bundle.directory}/tenure/lib/*", bundle.directory / "StageProbe.java",
                        bundle.security_directory, f"{machine.address}:{GATEWAY_PORT}", inventory.format_node_endpoints(), find_hottest_key(machine), str(end_time), *inventory.servers], stdout=output)


def read_millis(files: list[Path], kind: str) -> list[float]:
    """Returns the sorted latencies on the lines that start with `kind`. The files have microseconds, and -1 for a failure."""
    lines = [line.split() for file in files for line in file.read_text().splitlines()]
    return sorted(math.inf if value == "-1" else int(value) / 1000 for line in lines if line[0] == kind for value in line[1:])


def format_percentiles(millis: list[float]) -> str:
    return f"{millis[len(millis) // 2]:.1f} / {millis[len(millis) * 99 // 100]:.1f}"


def format_stages(collected: Path) -> list[str]:
    files = list(collected.glob("*/stages.txt"))
    rows = [f"| {description} | {format_percentiles(millis)} |" for name, description in PATHS if (millis := read_millis(files, name))]
    return ["", "| Path of a probe beside the workload | p50 / p99 |", "| --- | --- |", *rows] if rows else []
