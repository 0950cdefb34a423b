"""K1, K12: a backup completes over a link that carries more than 8 MiB within --timeout (docs/backup.md).

38 hash tags have 1,000 keys of 2 KB each, so most of the 1,024 partitions are empty. The link carries 12.5 MB in the timeout of 10 s.
With --control the same keys have no hash tag, and the link is the same.

Usage: backup_of_tagged_keys_fails_on_slow_link.py CHECKOUT BASE_PORT [--control]
"""
import sys
sys.dont_write_bytecode = True
from lib_cluster import *

BYTES_PER_SECOND = 1_250_000
TAG_COUNT, KEYS_PER_TAG, VALUE_BYTES = 38, 1000, 2000


def find_failures() -> list[str]:
    start_cluster(partition_count=1024)
    with open("keys.jsonl", "w") as file:
        for tag in range(TAG_COUNT):
            prefix = f"factory-{tag}" if IS_CONTROL else f"{{factory-{tag}}}"
            for index in range(KEYS_PER_TAG):
                print(json.dumps({"key": f"{prefix}/job/{index}", "value": os.urandom(VALUE_BYTES // 2).hex()}), file=file)
    result = run_cli("import", "keys.jsonl", "--endpoints", ENDPOINTS, "--timeout", "30s")
    assert result.returncode == 0, result.stderr
    link, environment = create_node_link(BYTES_PER_SECOND)
    start_time = time.monotonic()
    result = subprocess.run([TENURE, "backup", "backup", "--endpoints", ENDPOINTS], env=environment, capture_output=True, text=True, timeout=300)
    print(f"backup: exit {result.returncode} after {time.monotonic() - start_time:.0f} s and {link.byte_counts[1] / 1e6:.0f} MB: "
          f"{result.stderr.splitlines()[-2:]}; health: {get_status().get('health')}")
    return [f"backup exited with {result.returncode}"] if result.returncode else []


run_case(find_failures)
