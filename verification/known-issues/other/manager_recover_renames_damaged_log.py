#!/usr/bin/env python3
"""`tenure manager recover` without --force reads a stopped manager's damaged raft.log. It must change no file.

Usage: manager_recover_renames_damaged_log.py CHECKOUT BASE_PORT [--control]. The control leaves raft.log intact.
"""
from pathlib import Path

from lib_cluster import *


def read_files(directory: Path) -> dict[str, bytes]:
    return {path.name: path.read_bytes() for path in directory.iterdir() if path.is_file()}


def find_violation() -> str | None:
    cluster = Cluster().start()
    (manager,) = cluster.managers
    manager.terminate()
    cluster.kill()
    log_path = next(Path(manager.name).rglob("raft.log"))
    if not IS_CONTROL:
        assert flip_bit(str(log_path), cluster.nodes[0].name.encode()), "raft.log does not name the node"
    files_before = read_files(log_path.parent)
    result = run_cli("manager", "recover", "--data-dir", manager.name)
    log(f"exit code {result.returncode}:", result.stdout, result.stderr)
    files_after = read_files(log_path.parent)
    return None if files_after == files_before else f"the files changed from {sorted(files_before)} to {sorted(files_after)}"


run_case(find_violation)
