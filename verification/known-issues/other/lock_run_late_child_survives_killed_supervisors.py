#!/usr/bin/env python3
"""`tenure lock run` shares its process group with a calling script. It is paused, its command starts a child, and then it and
all its supervising processes get SIGKILL. The child must have stopped when the lock is granted again.

Usage: lock_run_late_child_survives_killed_supervisors.py CHECKOUT BASE_PORT [--control]. In the control the child starts a second before the pause.
"""
from lib_cluster import *


def get_parent_id(process_id: int) -> int:
    with open(f"/proc/{process_id}/stat") as file:
        return int(file.read().rsplit(")", 1)[1].split()[1])


def find_violation() -> str | None:
    cluster = Cluster().start()
    command = ("echo $$ >command.tmp; mv command.tmp command.pid; until [ -e resume ]; do sleep 0.05; done; "
               "sh -c 'echo $$ >child.pid; for _ in $(seq 300); do echo >>steps; sleep 0.1; done'; true")
    caller = start_process(["sh", "-c", '"$@"; sleep 60', "sh", TENURE, "lock", "run", "job", "--ttl", "8s", "--endpoints", cluster.get_endpoints(),
                            "--", "sh", "-c", command])
    assert wait_until(lambda: os.path.exists("command.pid"), 40), "the command did not start"
    supervisor_ids = [get_parent_id(int(open("command.pid").read()))]
    while get_parent_id(supervisor_ids[-1]) != caller.pid:
        supervisor_ids.append(get_parent_id(supervisor_ids[-1]))
        assert supervisor_ids[-1] > 1, "the command is no descendant of tenure"
    if not IS_CONTROL:
        os.kill(supervisor_ids[-1], signal.SIGSTOP)
    open("resume", "w").close()
    assert wait_until(lambda: os.path.exists("steps"), 5), "the child did not start"
    child_id = int(open("child.pid").read())
    time.sleep(1)
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):  # SIGSTOP keeps one supervisor from reacting to the exit of another.
        for process_id in supervisor_ids:
            os.kill(process_id, signal_number)
    log("second grant:", cluster.nodes[0].send_until_success("POST", "locks/job", {"wait_ms": 10_000}, 20))
    assert caller.poll() is None, "the calling script was killed"
    step_count = os.path.getsize("steps")
    time.sleep(3)
    if late_step_count := os.path.getsize("steps") - step_count:
        os.kill(child_id, signal.SIGKILL)
        return f"the command's child made {late_step_count} steps after the lock was granted to another holder"
    return None


run_case(find_violation)
