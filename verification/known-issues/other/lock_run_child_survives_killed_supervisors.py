#!/usr/bin/env python3
"""`tenure lock run` and all its supervising processes get SIGKILL while the command waits for a child.
The child must have stopped when the lock is granted again.

Usage: lock_run_child_survives_killed_supervisors.py CHECKOUT BASE_PORT [--control]. The control kills only `tenure`.
"""
from lib_cluster import *


def get_parent_id(process_id: int) -> int:
    with open(f"/proc/{process_id}/stat") as file:
        return int(file.read().rsplit(")", 1)[1].split()[1])


def find_violation() -> str | None:
    cluster = Cluster().start()
    command = "echo $$ >command.pid; sh -c 'echo $$ >child.pid; for _ in $(seq 300); do echo >>steps; sleep 0.1; done'; true"
    client = start_process([TENURE, "lock", "run", "job", "--ttl", "5s", "--endpoints", cluster.get_endpoints(), "--", "sh", "-c", command])
    assert wait_until(lambda: os.path.exists("steps"), 40), "the child did not start"
    command_id, child_id = int(open("command.pid").read()), int(open("child.pid").read())
    supervisor_ids = [get_parent_id(command_id)]
    while supervisor_ids[-1] != client.pid:
        supervisor_ids.append(get_parent_id(supervisor_ids[-1]))
        assert supervisor_ids[-1] > 1, "the command is no descendant of tenure"
    killed_ids = [client.pid] if IS_CONTROL else supervisor_ids
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):  # SIGSTOP keeps one supervisor from reacting to the exit of another.
        for process_id in killed_ids:
            os.kill(process_id, signal_number)
    log("second grant:", cluster.nodes[0].send_until_success("POST", "locks/job", {"wait_ms": 10_000}, 20))
    step_count = os.path.getsize("steps")
    time.sleep(3)
    if late_step_count := os.path.getsize("steps") - step_count:
        os.kill(child_id, signal.SIGKILL)
        return f"the command's child made {late_step_count} steps after the lock was granted to another holder"
    return None


run_case(find_violation)
