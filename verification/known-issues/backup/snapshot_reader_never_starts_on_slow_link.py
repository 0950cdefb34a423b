"""F12: a snapshot completes over a lossless link on which the same data can be read from the history.

The cluster has 40 MB in 32 partitions, and the reader's link has 1.5 Mbit/s. It must deliver a row within 60 s.
With --control it reads from the earliest change.

Usage: snapshot_reader_never_starts_on_slow_link.py CHECKOUT BASE_PORT [--control]
"""
import sys
sys.dont_write_bytecode = True
from lib_cluster import *

BYTES_PER_SECOND, KEY_COUNT, VALUE_BYTES, WAIT_SECONDS = 187_500, 20_000, 2000, 60


def find_failures() -> list[str]:
    start_cluster(partition_count=32)
    with open("keys.jsonl", "w") as file:
        for index in range(KEY_COUNT):
            print(json.dumps({"key": f"order/{index}", "value": os.urandom(VALUE_BYTES // 2).hex()}), file=file)
    assert run_cli("import", "keys.jsonl", "--endpoints", ENDPOINTS, "--timeout", "30s").returncode == 0
    link, environment = create_node_link(BYTES_PER_SECOND)
    reader = subprocess.Popen([TENURE, "feed", "--from", "earliest" if IS_CONTROL else "snapshot", "--prefix", "order/", "--endpoints", ENDPOINTS],
                              env=environment, stdout=open("rows", "w"), stderr=open("errors", "w"), start_new_session=True)
    processes.append(reader)
    time.sleep(WAIT_SECONDS)
    row_count = open("rows").read().count("\n")
    print(f"{row_count} rows and {link.byte_counts[1] / 1e6:.0f} MB in {WAIT_SECONDS} s; exit {reader.poll()}; stderr {open('errors').read()!r}")
    return [] if row_count else ["the reader has delivered no row"]


run_case(find_failures)
