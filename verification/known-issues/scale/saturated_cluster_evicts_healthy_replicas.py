#!/usr/bin/env python3
"""Six nodes and their manager share one CPU, and start cold under `factory`. No process fails, so no replica may be evicted, and no lease lost.

Usage: saturated_cluster_evicts_healthy_replicas.py CHECKOUT BASE_PORT [--control]. In the control, the servers have every CPU and a tenth of the load.
"""
import json
import os
import re
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

TENURE, BASE_PORT = str(Path(sys.argv[1], "tenure")), sys.argv[2]
IS_CONTROL = "--control" in sys.argv[3:]


def count_evictions(directory: str) -> int:
    logs = "".join(path.read_text() for path in Path(directory).glob("node-*/server.log"))
    return sum(map(int, re.findall(r"evictions_proposed=(\d+)", logs)))


def find_violation(directory: str) -> str | None:
    affinity = [] if IS_CONTROL else ["taskset", "-c", str(max(os.sched_getaffinity(0)))]
    command = [*affinity, TENURE, "dev", "--nodes=6", "--managers=1", "--partitions=1024", "--node-java-option=-Xmx512m", "--data-dir", directory, "--base-port", BASE_PORT]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as cluster:
        try:
            assert cluster.stdout is not None and "endpoints=" in cluster.stdout.readline(), "`tenure dev` has not started"
            earlier_eviction_count = count_evictions(directory)
            output = subprocess.check_output(
                [TENURE, "bench", "--json", "--duration=30s", f"--scale={0.005 if IS_CONTROL else 0.05}", f"--endpoints=127.0.0.1:{BASE_PORT}"],
                env=os.environ | {"TENURE_JAVA_OPTS": "-Xms512m -Xmx2g"}, text=True)
            eviction_count = count_evictions(directory) - earlier_eviction_count
        finally:
            cluster.terminate()
    lost_lease_count = json.loads(output.splitlines()[-1])["leases_lost"]
    return f"{eviction_count} replicas were evicted, and {lost_lease_count} leases lost" if eviction_count or lost_lease_count else None


try:
    with tempfile.TemporaryDirectory(prefix="tenure-case-") as data_directory:
        violation = find_violation(data_directory)
except Exception:
    traceback.print_exc()
    sys.exit(2)
print(f"FAIL {violation}" if violation else "PASS")
sys.exit(1 if violation else 0)
