"""One machine's part of a run. Machines agree on each step by their wall clocks."""
import contextlib
import json
import os
import subprocess
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from .clocks import measure_offset_seconds, serve_time, set_clock
from .collection import TIMEOUT_SECONDS, Collector, send_results
from .inventory import GATEWAY_PORT
from .machine import Machine, sleep_until
from .report import write_floor_report, write_report
from .samples import Sampler
from .scenarios import TARGET_LOOKUP_SECONDS, Scenario
from .stages import run_stage_probe

OPERATIONS_AT_SCALE_1 = 350_000
FEED_READER_COUNT = 60
# Clients start at once and at the full rate. The report shows these seconds as the cold start.
COLD_START_SECONDS = 30
PRELOAD_TIMEOUT_SECONDS = 3600
PRELOAD_END_KEY = "fleet/preload-end"
FLOOR_CONNECT_SECONDS = 8
FLOOR_LOAD_SECONDS = 47


@contextlib.contextmanager
def collect_results(machine: Machine, start_time: int, addresses: list[str], timeout_seconds: int = TIMEOUT_SECONDS) -> Iterator[Path]:
    """Yields this machine's result directory. Afterwards the collector has those of all `addresses` beside its own."""
    directory = machine.directory / "runs" / str(start_time) / machine.address
    directory.mkdir(parents=True)
    collector = Collector(machine, directory.parent, len(addresses)) if machine.is_collector else None
    yield directory
    if collector:
        collector.wait_for_archives(timeout_seconds)
    else:
        send_results(machine, directory.parent)


def run_scenario(machine: Machine, scenario: Scenario, scale: float, direct: bool, start_time: int, output_directory: Path) -> int:
    is_preload = scenario.name == "preload"
    warmup_seconds = 0 if is_preload else COLD_START_SECONDS
    origin_time = start_time + warmup_seconds
    addresses = [address for address in machine.inventory.list_machines() if scenario.includes_hosts or address not in machine.inventory.list_hosts()]
    if machine.address not in addresses:
        return 0
    with serve_time(machine), collect_results(machine, start_time, addresses, PRELOAD_TIMEOUT_SECONDS if is_preload else TIMEOUT_SECONDS) as directory:
        if machine.inventory.set_clocks and not machine.is_collector:
            set_clock(machine)
        sampler = Sampler(machine)
        sampler.start()
        faults = threading.Thread(target=inject_faults, args=(machine, scenario, origin_time))
        faults.start()
        probe = threading.Thread(target=run_stage_probe, args=(machine, origin_time, origin_time + scenario.calm_seconds, directory))
        if scenario.name == "stages":
            probe.start()
        if machine.address in machine.inventory.list_generators():
            load = ["--scale=0.001", "--clients=1", f"--output={directory}"] if is_preload else [
                f"--scale={scale}", f"--clients={machine.inventory.clients}", f"--history={directory}", "--history-sample=0.0005", "--history-hot-keys=0", "--skip-preload"]
            run_bench(machine, direct or is_preload, directory, *load, f"--start-at={start_time}", f"--warmup={warmup_seconds}s", f"--duration={scenario.get_duration_seconds()}s")
            if is_preload and machine.address == machine.inventory.workers[0]:
                machine.run_admin_command("put", PRELOAD_END_KEY, str(start_time))
        elif is_preload and machine.address in machine.inventory.servers:
            wait_for_preload(machine, start_time)
        faults.join()
        sleep_until(origin_time + scenario.get_duration_seconds())
        if probe.is_alive():
            probe.join()
        (directory / "clock-offset.txt").write_text(str(measure_offset_seconds(machine)))
        if machine.start_seconds_file.exists():
            machine.start_seconds_file.rename(directory / machine.start_seconds_file.name)
        (directory / "samples.json").write_text(json.dumps(list(sampler.samples)))
    if not machine.is_collector:
        return 0
    return write_report(machine.bundle, scenario, origin_time, directory.parent, output_directory / f"{start_time}-{scenario.name}")


def wait_for_preload(machine: Machine, start_time: int) -> None:
    """Keeps a server sampling until the generators have finished."""
    deadline = time.monotonic() + PRELOAD_TIMEOUT_SECONDS
    while machine.read_key(PRELOAD_END_KEY) != str(start_time) and time.monotonic() < deadline:
        time.sleep(2)


def inject_faults(machine: Machine, scenario: Scenario, origin_time: int) -> None:
    for second, fault in scenario.list_fault_seconds():
        sleep_until(origin_time + second - TARGET_LOOKUP_SECONDS)
        fault.inject(machine, origin_time + second)


def run_bench(machine: Machine, direct: bool, directory: Path, *options: str) -> None:
    inventory = machine.inventory
    generators, workers = inventory.list_generators(), inventory.workers
    index = generators.index(machine.address)
    # A worker uses the gateway on its own machine, and the next two if that one fails.
    gateways = ",".join(f"{workers[(index + offset) % len(workers)]}:{GATEWAY_PORT}" for offset in range(min(3, len(workers))))
    endpoints = inventory.format_node_endpoints() if direct or machine.address in inventory.readers else gateways
    with open(directory / "bench.log", "w") as log:
        subprocess.run([machine.bundle.launcher, "bench", "--json", f"--endpoints={endpoints}", *machine.bundle.list_worker_options(), f"--data-scale={inventory.data_scale}",
                        f"--shard={index}/{len(generators)}", f"--reader-shards={len(inventory.readers)}", *options], stdout=log, stderr=log)


def run_floor(machine: Machine, scale: float, start_time: int, output_directory: Path) -> int:
    inventory = machine.inventory
    reader_machines = inventory.readers or inventory.workers
    rate = OPERATIONS_AT_SCALE_1 * scale
    node_count = len(inventory.servers) * inventory.nodes_per_host
    processes: list[tuple[str, int, dict[str, float]]] = []
    if machine.address in inventory.servers:
        first_index = inventory.servers.index(machine.address) * inventory.nodes_per_host
        processes = [("server", first_index + offset, {"NODE_RATE": rate / node_count}) for offset in range(inventory.nodes_per_host)]
    elif machine.address in inventory.list_generators():
        for offset in range(2):
            index = inventory.list_generators().index(machine.address) * 2 + offset
            reader_count = len(range(reader_machines.index(machine.address) * 2 + offset, FEED_READER_COUNT, len(reader_machines) * 2)) if machine.address in reader_machines else 0
            processes.append(("client", index, {"RATE": rate / (2 * len(inventory.workers)) if machine.address in inventory.workers else 0, "READERS": reader_count}))
    load_time = start_time + FLOOR_CONNECT_SECONDS
    with collect_results(machine, start_time, inventory.list_machines()) as directory, open(directory / "floor.txt", "a") as output:
        sleep_until(start_time - 2)
        started = [subprocess.Popen(list(map(str, [machine.bundle.directory / "floor", role, index, start_time, load_time, load_time + FLOOR_LOAD_SECONDS, directory.parent.parent / f"journal-{index}", *inventory.servers])),
                                    env=os.environ | {name: str(value) for name, value in (settings | {"NODES_PER_HOST": inventory.nodes_per_host}).items()}, stdout=subprocess.PIPE, text=True)
                   for role, index, settings in processes]
        output.writelines(process.communicate()[0] for process in started)
    if machine.is_collector:
        write_floor_report(directory.parent, output_directory / f"{start_time}-floor")
    return 0
