"""Prints the times of shared locks and lock sets in each interface. See docs/locks.md for the command."""

import os
import statistics
import subprocess
import time
from contextlib import contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory

import pytest
from cluster import LAUNCHER, run_cluster
from conftest import ADAPTER_COMMANDS, AdapterProcess

pytestmark = pytest.mark.timeout(900)

SET_SIZES = (1, 10, 100)
HOLDER_COUNTS = (1, 100, 10_000)
WARMUP_CYCLE_COUNT = 3000


@pytest.fixture(scope="module")
def cluster():
    with (
        TemporaryDirectory() as directory,
        run_cluster(Path(directory), partition_count=64, java_options="") as cluster,
        open_client(cluster, "java") as client,
    ):
        # The timed acquisition adds the last holder.
        for holder_count in HOLDER_COUNTS:
            for _ in range(holder_count - 1):
                client.call("acquire", f"holders-{holder_count}", shared=True, ttl=3600)
        yield cluster


@contextmanager
def open_client(cluster, language):
    command = ADAPTER_COMMANDS[language]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, encoding="utf-8") as process:
        client = AdapterProcess(process)
        endpoints = cluster.node_endpoints.split(",") if language == "java" else cluster.node_urls
        client.call("connect", endpoints=endpoints, token=cluster.token, ca_file=str(cluster.ca_file), timeout=30)
        try:
            yield client
        finally:
            process.kill()


def measure_milliseconds(action, repeat_count):
    times = []
    for _ in range(repeat_count):
        start_time = time.perf_counter()
        action()
        times.append(time.perf_counter() - start_time)
    return f"{1000 * statistics.median(times):.2f}"


def list_cases():
    cases = {"exclusive": ("acquire", {"key": "exclusive"})}
    for count in HOLDER_COUNTS:
        cases[f"holders={count}"] = ("acquire", {"key": f"holders-{count}", "shared": True})
    for size in SET_SIZES:
        cases[f"set={size}"] = ("acquire_all", {"keys": [f"set/{index}" for index in range(size)]})
    cases["tagged=100"] = ("acquire_all", {"keys": [f"{{set}}/{index}" for index in range(100)]})
    return cases


@pytest.mark.parametrize("language", ADAPTER_COMMANDS)
def test_time_client(cluster, language):
    with open_client(cluster, language) as client:

        def measure_cycle(case, repeat_count):
            operation, parameters = case
            return measure_milliseconds(
                lambda: (client.call(operation, **parameters), client.call("release")), repeat_count
            )

        cases = list_cases()
        measure_cycle(cases["exclusive"], WARMUP_CYCLE_COUNT)
        measure_cycle(cases["set=100"], 30)
        times = {name: measure_cycle(case, 30 if "keys" in case[1] else 500) for name, case in cases.items()}
    print(f"\ntimes {language} acquire and release, ms: {times}")


def test_time_http_show(cluster, observer):
    def show_lock(name):
        return observer._transport.call("GET", f"/v1/locks/{name}", repeatable=True)

    times = {
        count: measure_milliseconds(lambda count=count: show_lock(f"holders-{count}"), 20)
        for count in HOLDER_COUNTS[1:]
    }
    print(f"\ntimes HTTP show by holders, ms: {times}")


def test_time_commands(cluster):
    environment = os.environ | {
        "TENURE_ENDPOINTS": cluster.node_endpoints,
        "TENURE_CA_FILE": str(cluster.ca_file),
        "TENURE_ACCESS_TOKEN": cluster.token,
    }

    def measure_command(create_arguments):
        def run_command():
            subprocess.run(
                [LAUNCHER, "lock", *create_arguments()], env=environment, stdout=subprocess.DEVNULL, check=True
            )

        return measure_milliseconds(run_command, 3)

    times = {
        f"acquire {size}": measure_command(lambda size=size: ["acquire", *(os.urandom(8).hex() for _ in range(size))])
        for size in SET_SIZES
    }
    times["list 10000"] = measure_command(lambda: ["list", "holders-10000"])
    print(f"\ntimes commands, ms: {times}")
