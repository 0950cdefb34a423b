#!/usr/bin/env python3
"""A key has a TTL of 10 minutes. `tenure get --json` must print ttl_ms, as `scan --json` does; otherwise a copy of the key is permanent.

Usage: get_json_omits_ttl.py CHECKOUT BASE_PORT [--control]. The control uses `scan --json`.
"""
from lib_cluster import *


def find_violation() -> str | None:
    cluster = Cluster().start()
    cluster.nodes[0].send_until_success("PUT", "keys/session?ttl_ms=600000", "open")
    row = json.loads(check_result(cluster.run_command("scan" if IS_CONTROL else "get", "session", "--json")))
    assert row["value"] == "open", row
    return None if "ttl_ms" in row else f"the output has no ttl_ms: {row}"


run_case(find_violation)
