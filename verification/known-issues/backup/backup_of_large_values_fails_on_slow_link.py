"""K1, K12: a backup completes over a link that carries more than 8 MiB within --timeout (docs/backup.md).

The cluster has 64 values of 1,000,000 bytes in 8 partitions. The link carries 11 MB in the timeout of 10 s.
With --control the same amount of data is in values of 50,000 bytes.

Usage: backup_of_large_values_fails_on_slow_link.py CHECKOUT BASE_PORT [--control]
"""
import sys
sys.dont_write_bytecode = True
from lib_cluster import *

BYTES_PER_SECOND, TOTAL_BYTES = 1_100_000, 64_000_000
VALUE_BYTES = 50_000 if IS_CONTROL else 1_000_000


def find_failures() -> list[str]:
    start_cluster(partition_count=8)
    for index in range(TOTAL_BYTES // VALUE_BYTES):
        assert send_request("PUT", f"/v1/keys/drawing/{index}", os.urandom(VALUE_BYTES), headers={"Content-Type": "application/octet-stream"})[0] == 200
    link, environment = create_node_link(BYTES_PER_SECOND)
    start_time = time.monotonic()
    result = subprocess.run([TENURE, "backup", "backup", "--endpoints", ENDPOINTS], env=environment, capture_output=True, text=True, timeout=200)
    print(f"backup: exit {result.returncode} after {time.monotonic() - start_time:.0f} s and {link.byte_counts[1] / 1e6:.0f} MB: {result.stderr.splitlines()[-2:]}")
    return [f"backup exited with {result.returncode}"] if result.returncode else []


run_case(find_failures)
