#!/usr/bin/env python3
"""Every replica has lost the archive file with the same records, and the link between the two secondaries is cut.
The partition stays available, so a reader from `earliest` must start, and an older cursor must fail or continue with a snapshot (F2 to F4, F13).

Usage: reader_hangs_behind_unreachable_repair_source.py CHECKOUT BASE_PORT [--control]. The control cuts no link.
"""
from concurrent.futures import ThreadPoolExecutor

from lib_feed import *

PUT_COUNT, READ_TIMEOUT_SECONDS = 120, 50


def delete_file(node: Server, value: bytes) -> None:
    next(path for path in Path(node.name, "journal").glob("archive-*") if value[1000:1020] in path.read_bytes()).unlink()


def read_until_outcome(node: Server, query: str) -> str:
    """Returns "change" at the first change, the error, or "timeout"."""
    connection, deadline = node.create_connection(READ_TIMEOUT_SECONDS), time.monotonic() + READ_TIMEOUT_SECONDS
    try:
        connection.request("GET", "/v1/feed?" + query)
        for line in connection.getresponse():
            if b'"error"' in line:
                return line.decode().strip()[:250]
            if b'"key"' in line:
                return "change"
            if time.monotonic() > deadline:
                break
    except TimeoutError:
        pass
    finally:
        connection.close()
    return "timeout"


def find_violation() -> str | None:
    cluster = Cluster(node_options=[*SMALL_SEGMENTS, "--set", "slow_peer_delay=1s"], uses_proxies=True).start()
    _, cursor, error = read_changes(cluster.nodes[0], "from=latest")
    assert not error
    values = [os.urandom(40_000) for _ in range(PUT_COUNT)]
    for index, value in enumerate(values):
        cluster.nodes[0].send_until_success("PUT", f"keys/key-{index}", value)
    time.sleep(3)
    primary = cluster.find_primary()
    secondary_names = {node.name for node in cluster.nodes if node is not primary}
    for node in cluster.nodes:
        node.kill()
    for node in cluster.nodes:
        delete_file(node, values[60])
    cluster.network.is_blocked = lambda source, target: not IS_CONTROL and {source, target} == secondary_names
    for node in cluster.nodes:
        node.start()
    primary.send_until_success("PUT", "keys/probe", "value")
    time.sleep(15)
    log(cluster.get_partition())
    queries = {"earliest": "from=earliest", "cursor": f"cursor={cursor}", "snapshot_if_expired": f"cursor={cursor}&snapshot_if_expired=true"}
    with ThreadPoolExecutor() as executor:
        outcomes = dict(zip(queries, executor.map(lambda query: read_until_outcome(primary, query), queries.values()), strict=True))
    log(outcomes, "put status:", primary.send_request("PUT", "keys/probe", "value")[0], cluster.get_status().get("problems"))
    if outcomes["earliest"] != "change" or outcomes["snapshot_if_expired"] != "change" or "cursor_expired" not in outcomes["cursor"]:
        return f"outcomes within {READ_TIMEOUT_SECONDS} s: {outcomes}"
    return None


run_case(find_violation)
