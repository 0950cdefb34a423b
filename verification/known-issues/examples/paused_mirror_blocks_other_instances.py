#!/usr/bin/env python3
"""A PostgresMirror instance is paused in the first claim of a shard, and another instance then mirrors nothing.

A proxy in front of PostgreSQL only times the SIGSTOP. Control: the pause is in a transaction that stores cursors.
"""
from lib_examples import *
import tenure

PROXY_PORT = BASE_PORT + 51


def count_rows() -> int:
    return int(run_sql("SELECT count(*) FROM mirror", check=False) or 0)


def find_failures() -> list[str]:
    start_cluster()
    start_postgres()
    client = tenure.Client(get_url(0))
    for index in range(100):
        client.put(f"order/{index}", "open")
    proxy = Proxy(PROXY_PORT, POSTGRES_PORT)
    paused = threading.Event()

    def pause_instance(data: bytes) -> None:
        if not paused.is_set() and (b"UPDATE mirror_shard SET cursor" if IS_CONTROL else b"INSERT INTO mirror_shard") in data:
            os.killpg(first.pid, signal.SIGSTOP)
            time.sleep(0.2)
            paused.set()

    proxy.on_request = pause_instance
    first = start_process("first", create_example_command("PostgresMirror", ENDPOINTS, get_jdbc_url(PROXY_PORT)))
    assert paused.wait(60), read_log("first")
    start_process("second", create_example_command("PostgresMirror", ENDPOINTS, get_jdbc_url(POSTGRES_PORT)))
    is_complete = wait_until(lambda: count_rows() == 100, 60)
    print(read_log("second")[-600:])
    return [] if is_complete else [f"the mirror has {count_rows()} of 100 keys 60 s after the pause"]


run_case(find_failures)
