"""The example workers share a queue while processes are killed. It leaves servers dead, so it runs last."""

import os
import sys
from collections import Counter
from functools import partial
from pathlib import Path

from cluster import wait_until

JOB_COUNT = int(os.environ.get("TENURE_CONFORMANCE_JOBS", "2000"))
WORKER_COMMANDS = [[sys.executable, Path(__file__).parents[1] / "python/examples/worker.py"], ["tenure-go-worker"]]


def test_each_job_is_finished_once(cluster, observer, start_process):
    ca_file = str(cluster.ca_file)
    environment = os.environ | {
        "TENURE_ACCESS_TOKEN": cluster.token,
        "TENURE_CA_FILE": ca_file,
        "SSL_CERT_FILE": ca_file,
    }

    def start_workers():
        return [
            start_process([*command, ",".join(cluster.gateway_urls)], env=environment)
            for command in WORKER_COMMANDS * 2
        ]

    def read_counts():
        return [int(entry.value) for entry in observer.scan("{jobs}/finished/")]

    def has_finished(job_count):
        return sum(read_counts()) >= job_count

    for first_index in range(0, JOB_COUNT, 50):
        transaction = observer.begin_transaction()
        for index in range(first_index, min(first_index + 50, JOB_COUNT)):
            transaction.put(f"{{jobs}}/queue/{index:06}", f"job {index}")
        transaction.commit()

    primary_url = cluster.find_primary_url(observer, "{jobs}/")
    start_workers()
    killed_workers = start_workers()
    wait_until(partial(has_finished, JOB_COUNT * 0.1))
    cluster.kill_server(cluster.gateway_urls[0])
    wait_until(partial(has_finished, JOB_COUNT * 0.2))
    cluster.kill_server(primary_url)
    for worker in killed_workers:
        worker.kill()
    assert not has_finished(JOB_COUNT), "the queue was empty before the last fault"
    wait_until(partial(has_finished, JOB_COUNT))

    batches = observer.read_feed(start="earliest", prefix="{jobs}/result/", until_caught_up=True)
    results = Counter(change.value.decode() for batch in batches for change in batch.changes)
    assert results == {f"JOB {index}": 1 for index in range(JOB_COUNT)}
    assert list(observer.scan("{jobs}/queue/")) == []
    assert sum(read_counts()) == JOB_COUNT
    assert len(read_counts()) == len(WORKER_COMMANDS)
