#!/usr/bin/env python3
"""One of three managers restarts, and reading its raft.log fails with EIO, as on a bad sector. A supervisor restarts it after each exit.
Within 25 s it must have set the file aside and rejoined (M2).

Usage: unreadable_manager_log_is_never_repaired.py CHECKOUT BASE_PORT [--control]. The control flips a bit in the file instead.
"""
import os
import subprocess

from lib_operator import Cluster, get_path, kill_process, parse_arguments, read_log, run_case, wait_until

launcher, base_port, is_control = parse_arguments()


def find_failures() -> list[str]:
    source = os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib_volume_outage.c")
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", get_path("outage.so"), source, "-ldl"], check=True)
    log_path = os.path.realpath(get_path("c-manager-0", "raft", "raft.log"))
    os.environ.update(LD_PRELOAD=get_path("outage.so"), OUTAGE_FLAG=get_path("outage"), OUTAGE_PREFIX=log_path, OUTAGE_READS_ONLY="1")
    cluster = Cluster(launcher, "c", base_port, manager_count=3).create_cluster(partition_count=2)
    kill_process(cluster.managers[0])
    if is_control:
        with open(log_path, "r+b") as log_file:
            os.pwrite(log_file.fileno(), bytes([log_file.read()[200] ^ 1]), 200)
    else:
        open(get_path("outage"), "w").close()
    cluster.start_manager(0)
    exit_codes: list[int] = []

    def has_rejoined() -> bool:
        if cluster.managers[0].poll() is not None:
            exit_codes.append(cluster.managers[0].returncode)
            cluster.start_manager(0)
        return os.path.exists(log_path + ".damaged") and cluster.get_status().get("health") == "healthy"

    if wait_until(has_rejoined, 25):
        return []
    print(read_log("c-manager-0").splitlines()[-1][:400])
    return [f"the manager has not rejoined, and has exited with the codes {exit_codes}"]


run_case(find_failures)
