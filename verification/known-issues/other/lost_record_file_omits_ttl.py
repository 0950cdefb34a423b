#!/usr/bin/env python3
"""Two replicas restart on copies of their disks that lack a put with a TTL. The third is declared lost, returns and saves the put in a file of lost records.
The file must state the TTL or the deadline; otherwise an operator repeats the put as a permanent one.

Usage: lost_record_file_omits_ttl.py CHECKOUT BASE_PORT [--control]. The control checks that the file states the value.
"""
from pathlib import Path

from lib_cluster import *


def read_lost_rows(node: Server) -> dict[str, dict[str, str]]:
    rows = []
    for path in Path(node.name, "journal").glob("lost-records-*.tsv"):
        lines = [line.split("\t") for line in path.read_text().splitlines()[1:]]
        rows += [dict(zip(lines[0], line, strict=False)) for line in lines[1:]]
    return {row.get("key", ""): row for row in rows}


def find_violation() -> str | None:
    cluster = Cluster().start()
    (manager,), (intact_node, *copied_nodes) = cluster.managers, cluster.nodes
    intact_node.send_until_success("PUT", "keys/old", "old")
    manager.kill()  # Without a manager the copies stay recent, and no replica is evicted.
    for node in copied_nodes:
        node.copy_data(node.name + "-copy")
    intact_node.send_until_success("PUT", "keys/expiring?ttl_ms=600000", "open", 20)
    intact_node.send_until_success("PUT", "keys/permanent", "open", 20)
    cluster.kill()
    manager.start()
    for node in copied_nodes:
        node.replace_data(node.name + "-copy")
        node.start()
    assert wait_until(lambda: (result := cluster.run_command("node", "declare-lost", intact_node.name)).returncode == 0 or log(result.stderr), 30)
    copied_nodes[0].send_until_success("PUT", "keys/new", "new", 30)
    intact_node.start()
    assert wait_until(lambda: "permanent" in read_lost_rows(intact_node), 30), "the node saved no lost records"
    rows = read_lost_rows(intact_node)
    log("rows:", rows)
    assert rows["expiring"]["value"] == "open"
    differing_columns = {column for column, value in rows["expiring"].items() if value != rows["permanent"].get(column)}
    if IS_CONTROL or differing_columns - {"index", "key", "primary_epoch"}:
        return None
    return f"the put with a TTL and the permanent put differ only in {sorted(differing_columns)}"


run_case(find_violation)
