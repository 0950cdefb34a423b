"""K1, K12: a backup completes while it receives data, on a link that carries more than 8 MiB within --timeout (docs/backup.md).

The cluster has 100 MB in 64 partitions. One key of partition 63 is overwritten with 1 MB/s. The link carries 2.5 MB/s, and --timeout is 5 s.
With --control nothing is written during the backup.

Usage: backup_fails_behind_log_of_busy_partition.py CHECKOUT BASE_PORT [--control]
"""
import sys
sys.dont_write_bytecode = True
from lib_cluster import *

PARTITION_COUNT, KEY_COUNT, VALUE_BYTES = 64, 50_000, 2000
LINK_BYTES_PER_SECOND, WRITE_BYTES, WRITE_INTERVAL_SECONDS = 2_500_000, 50_000, 0.05


def overwrite_key(key: str, stopped: threading.Event) -> None:
    due_time = time.monotonic()
    while not stopped.wait(max(0, due_time - time.monotonic())):
        send_request("PUT", f"/v1/keys/{key}", os.urandom(WRITE_BYTES), headers={"Content-Type": "application/octet-stream"})
        due_time += WRITE_INTERVAL_SECONDS


def find_failures() -> list[str]:
    start_cluster(partition_count=PARTITION_COUNT)
    with open("keys.jsonl", "w") as file:
        for index in range(KEY_COUNT):
            print(json.dumps({"key": f"order/{index}", "value": os.urandom(VALUE_BYTES // 2).hex()}), file=file)
    result = run_cli("import", "keys.jsonl", "--endpoints", ENDPOINTS, "--timeout", "30s")
    assert result.returncode == 0, result.stderr
    result = run_cli("feed", "--from", "snapshot", "--prefix", "order/", "--partition", str(PARTITION_COUNT - 1), "--limit", "1", "--json", "--endpoints", ENDPOINTS)
    busy_key = json.loads(result.stdout)["key"]
    link, environment = create_node_link(LINK_BYTES_PER_SECOND)
    stopped = threading.Event()
    if not IS_CONTROL:
        threading.Thread(target=overwrite_key, args=(busy_key, stopped), daemon=True).start()
    start_time = time.monotonic()
    backup = subprocess.Popen([TENURE, "backup", "backup", "--timeout", "5s", "--endpoints", ENDPOINTS], env=environment,
                              stderr=open("backup.log", "w"), start_new_session=True)
    processes.append(backup)
    byte_counts = []
    while backup.poll() is None:
        assert len(byte_counts) < 300, "the backup is still running after 300 s"
        byte_counts.append(link.byte_counts[1])
        time.sleep(1)
    stopped.set()
    print(f"backup: exit {backup.returncode} after {time.monotonic() - start_time:.0f} s and {byte_counts[-1] / 1e6:.0f} MB, "
          f"{(byte_counts[-1] - byte_counts[-6]) / 1e6:.0f} MB of them in the last 5 s: {open('backup.log').read().splitlines()[-2:]}; "
          f"health: {get_status().get('health')}")
    return [f"backup exited with {backup.returncode}"] if backup.returncode else []


run_case(find_failures)
