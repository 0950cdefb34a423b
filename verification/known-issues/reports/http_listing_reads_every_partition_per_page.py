"""H1, D5, Y1: a Python scan through a gateway returns its first keys, on the brief's 4,096 partitions.

The cluster has 8,000 keys of 24 KB. The gateway runs beside the worker, and reaches the nodes over a lossless link of 100 Mbit/s.
The scan reads 100 keys, which are 2.4 MB. With --control, the cluster has 64 partitions.
"""
import itertools
import sys
sys.dont_write_bytecode = True
from lib_cluster import *
import tenure


def find_failures():
    start_cluster(partition_count=64 if IS_CONTROL else 4096)
    with open("keys.jsonl", "w") as file:
        for index in range(8000):
            print(json.dumps({"key": f"order/{index:05}", "value": os.urandom(12_000).hex()}), file=file)
    result = run_cli("import", "keys.jsonl", "--endpoints", ENDPOINTS, "--timeout", "30s")
    assert result.returncode == 0, result.stderr
    assert wait_until(lambda: get_status().get("health") == "healthy", 60)
    link, environment = create_node_link(12_500_000)
    with open("gateway.log", "w") as log_file:
        processes.append(subprocess.Popen([TENURE, "gateway", "run", "--listen", f"127.0.0.1:{BASE_PORT + 20}", "--endpoints", ENDPOINTS],
                                          env=environment, stdout=log_file, stderr=log_file, start_new_session=True))
    assert wait_until(lambda: is_serving(get_http_port(20)), 60)

    start_time, start_bytes = time.monotonic(), link.byte_counts[1]
    status, page = send_request("GET", "/v1/keys?prefix=order/&limit=1000", port=get_http_port(20), timeout_seconds=90)
    print(f"one page over plain HTTP: status {status}, {len(page.get('keys', []))} keys, {time.monotonic() - start_time:.1f} s, "
          f"{(link.byte_counts[1] - start_bytes) / 1e6:.0f} MB from the nodes {page.get('message', '')}")

    start_time, start_bytes = time.monotonic(), link.byte_counts[1]
    try:
        keys = [entry.key for entry in itertools.islice(tenure.Client(get_url(20)).scan("order/"), 100)]
        failures = ["the scan returned wrong keys"] * (keys != [f"order/{index:05}" for index in range(100)])
    except tenure.TenureError as error:
        failures = [f"the scan failed on a cluster that is {get_status().get('health')}: {error}"]
    print(f"Python scan: {time.monotonic() - start_time:.1f} s, {(link.byte_counts[1] - start_bytes) / 1e6:.0f} MB from the nodes")
    return failures


run_case(find_failures)
