#!/usr/bin/env python3
"""The manager's disk fills up, and the map then changes. The manager must keep running, and accept a change once space is free.

Usage: manager_exits_on_full_disk.py CHECKOUT BASE_PORT [--control]. The control leaves the space free.
It mounts a tmpfs, so it needs root and should have its own mount namespace.
"""
from lib_cluster import *


def find_violation() -> str | None:
    cluster = Cluster()
    (manager,) = cluster.managers
    os.mkdir(manager.name)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m", "tmpfs", manager.name], check=True)
    atexit.register(subprocess.run, ["umount", "--lazy", os.path.abspath(manager.name)])
    cluster.start(1024)
    filler_path = os.path.join(manager.name, "filler")
    with open(filler_path, "wb", buffering=0) as file:
        if not IS_CONTROL:
            file.write(bytes(16 << 20))  # A short write, which ends when the disk is full.
            assert shutil.disk_usage(manager.name).free == 0, "the disk is not full"
    node, deadline = cluster.nodes[0], time.monotonic() + 35
    (log_path,) = glob.glob(f"{manager.name}/**/raft.log", recursive=True)
    allocated_bytes = os.stat(log_path).st_blocks * 512
    while manager.is_running() and os.path.getsize(log_path) <= allocated_bytes and time.monotonic() < deadline:
        node.kill()  # Each restart appends map changes to raft.log, which eventually needs another block.
        node.start()
        wait_until(lambda: not manager.is_running() or node.is_ready(), 10)
        time.sleep(1)
        log(f"raft.log has {os.path.getsize(log_path)} bytes; {allocated_bytes} were allocated")
    if not manager.is_running():
        assert "No space left" in manager.read_log(), manager.read_log()[-1000:]
        return f"the manager exited with {manager.process.returncode}: {manager.read_log().splitlines()[-1][:300]}"
    os.remove(filler_path)
    cluster.wait_until_healthy(40)
    assert os.path.getsize(log_path) > allocated_bytes, "raft.log never needed another block"
    return None


run_case(find_violation)
