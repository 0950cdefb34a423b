#!/usr/bin/env python3
"""Two named consumers start from a snapshot of 20,000 values of 2,000 bytes in 32 partitions, over lossless links of 3.2 and 4 Mbit/s.
Each must keep its partitions, and deliver a new row between seconds 30 and 70, in which its link carries 16 MB or more.

Usage: consumer_loses_partitions_in_snapshot_on_slow_link.py CHECKOUT BASE_PORT [--control]. The control reads with --cursor-file.
"""
from lib_link import *

RATES_BYTES_PER_SECOND = (400_000, 500_000)


def count_keys(name: str) -> int:
    with open(name + ".out") as file:
        return len(set(re.findall(r"order/\d+\t", file.read())))


def find_violation() -> str | None:
    cluster = Cluster().start(32)
    with open("keys.jsonl", "w") as file:
        for index in range(20_000):
            print(json.dumps({"key": f"order/{index}", "value": os.urandom(1000).hex()}), file=file)
    check_result(cluster.run_command("import", "keys.jsonl", "--timeout", "30s"))
    links = {f"rate-{rate}": Link(cluster.nodes, rate, BASE_PORT + 100 + 25 * index) for index, rate in enumerate(RATES_BYTES_PER_SECOND)}
    for name, link in links.items():
        start_process([TENURE, "feed", "--from", "snapshot", "--cursor-file" if IS_CONTROL else "--consumer", name, "--prefix", "order/",
                       "--endpoints", cluster.get_endpoints()], env=link.environment, stdout=open(name + ".out", "w"), stderr=open(name + ".err", "w"))
    time.sleep(30)
    first_counts = {name: count_keys(name) for name in links}
    time.sleep(40)
    for name, link in links.items():
        errors = open(name + ".err").read()
        log(f"{name}: {first_counts[name]} and then {count_keys(name)} keys, {link.byte_counts[1] / 1e6:.0f} MB, {errors.count('joins again')} rejoins", errors[-170:])
    stalled_names = [name for name in links if count_keys(name) == first_counts[name]]
    rejoined_names = [name for name in links if "joins again" in open(name + ".err").read()]
    return f"lost their partitions: {rejoined_names}; no new row in 40 s: {stalled_names}" if rejoined_names or stalled_names else None


run_case(find_violation)
