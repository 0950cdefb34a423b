#!/usr/bin/env python3
"""The backup machine's clock is 2 h behind for 3 s. A restore to a time before that step must have no key that was written during it.

Usage: backward_clock_step_restores_later_writes.py CHECKOUT BASE_PORT [--control]. In the control the clock does not step.
"""
import datetime
import json
import os
import struct
import subprocess
import time

from lib_cluster import (IS_CONTROL, TENURE, Cluster, check_result, create_shim_environment, log, run_case, run_cli, start_process,
                         wait_until)

STEP_SECONDS = 0 if IS_CONTROL else -7200
KEY_COUNT = 100


def set_wall_offset(offset_seconds: int) -> None:
    with open("backup.control", "r+b", buffering=0) as control_file:
        control_file.seek(8)
        control_file.write(struct.pack("q", offset_seconds * 10**9))


def put_keys(cluster: Cluster, prefix: str, interval_seconds: float) -> None:
    for index in range(KEY_COUNT):
        cluster.nodes[0].send_until_success("PUT", f"keys/{prefix}/{index}", "1")
        time.sleep(interval_seconds)


def find_violation() -> str | None:
    cluster = Cluster(3, 1).start(4)
    with open("backup.log", "wb") as log_file:
        backup = start_process([TENURE, "backup", "backup", "--continuous", "--endpoints", cluster.get_endpoints()],
                               env=dict(os.environ, **create_shim_environment("backup")), stdout=log_file, stderr=subprocess.STDOUT)
    assert wait_until(lambda: "ready" in open("backup.log").read(), 60)
    time.sleep(3)
    restore_time = datetime.datetime.now(datetime.UTC).isoformat(timespec="milliseconds")
    time.sleep(3)
    set_wall_offset(STEP_SECONDS)
    put_keys(cluster, "later", 0.03)
    set_wall_offset(0)
    time.sleep(10)
    backup.terminate()
    backup.wait()
    cluster.kill()
    log("backup's output:", open("backup.log").read())
    log(check_result(run_cli("restore", "backup", "--list")))

    restored = Cluster(3, 1, name_prefix="restored-").start(4, "--for-restore", "backup", "--holders-stopped")
    log(check_result(restored.run_command("restore", "backup", "--time", restore_time)))
    keys = [json.loads(line)["key"] for line in check_result(restored.run_command("scan", "later/", "--json")).splitlines()]
    if keys:
        return f"restore --time {restore_time} exited with 0, but has {len(keys)} of {KEY_COUNT} keys that were written 3 s after it"
    return None


run_case(find_violation)
