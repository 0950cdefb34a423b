"""Prints the median time and the mean CPU time of each call in ms. Usage: time_calls.py URL [load | CASE...]"""

import statistics
import sys
import time
import uuid

import tenure

ROW_COUNT = 200_000
LOCK_COUNT = 10_000
SMALL_VALUE, LARGE_VALUE = b"x" * 100, b"\xff" * 2**20
ROW_KEYS = [f"row/{index:06}" for index in range(ROW_COUNT)]
MAX_REPEAT_COUNT = 2000
MAX_CASE_SECONDS = 2


def load_data(client: tenure.Client) -> None:
    client.put("large", LARGE_VALUE)
    client.put_all(dict.fromkeys(ROW_KEYS, SMALL_VALUE))
    for start in range(0, LOCK_COUNT, 100):
        client.acquire_all([f"lock/{index:05}" for index in range(start, start + 100)], ttl=3600)


def count_snapshot_rows(client: tenure.Client) -> int:
    return sum(len(batch.changes) for batch in client.read_feed(start="snapshot", prefix="row/", until_caught_up=True))


def count_consumed_rows(client: tenure.Client) -> int:
    row_count = 0
    for batch in client.consume_exactly_once(
        uuid.uuid4().hex, lambda shard: None, start="snapshot", prefix="row/", until_caught_up=True
    ):
        row_count += len(batch.changes)
        batch.acknowledge()
    return row_count


def main() -> None:
    client = tenure.Client(sys.argv[1])
    if sys.argv[2:] == ["load"]:
        load_data(client)
        return
    cases = {
        "get": lambda: client.get(ROW_KEYS[0]).value == SMALL_VALUE,
        "put": lambda: client.put("small", SMALL_VALUE) > 0,
        "get_1MiB": lambda: len(client.get("large").value) == len(LARGE_VALUE),
        "put_1MiB": lambda: client.put("large", LARGE_VALUE) > 0,
        "get_all_10": lambda: len(client.get_all(ROW_KEYS[:10])) == 10,
        "get_all_10000": lambda: len(client.get_all(ROW_KEYS[:10_000])) == 10_000,
        "put_all_10000": lambda: len(client.put_all(dict.fromkeys(ROW_KEYS[:10_000], SMALL_VALUE))) == 10_000,
        "lease": lambda: client.grant_lease("lease").release() is None,
        "campaign": lambda: client.campaign("election", "candidate").release() is None,
        "list_locks_10": lambda: sum(1 for _ in client.list_locks("lock/0000")) == 10,
        "list_locks_10000": lambda: sum(1 for _ in client.list_locks("lock/")) == LOCK_COUNT,
        "scan": lambda: sum(1 for _ in client.scan("row/")) == ROW_COUNT,
        "snapshot": lambda: count_snapshot_rows(client) == ROW_COUNT,
        "consumer": lambda: count_consumed_rows(client) == ROW_COUNT,
    }
    for name in sys.argv[2:] or cases:
        times: list[float] = []
        deadline, start_cpu_time = time.perf_counter() + MAX_CASE_SECONDS, time.process_time()
        while len(times) < MAX_REPEAT_COUNT and (start_time := time.perf_counter()) < deadline:
            assert cases[name](), f"{name} has an unexpected result"
            times.append(time.perf_counter() - start_time)
        cpu_time = (time.process_time() - start_cpu_time) / len(times)
        print(f"python {name} {1000 * statistics.median(times):.3f} cpu {1000 * cpu_time:.3f}", flush=True)


if __name__ == "__main__":
    main()
