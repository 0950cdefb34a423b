"""The three example workers share a queue. The last test leaves servers dead."""

import os
import sys
import time
from collections import Counter
from pathlib import Path

import pytest
from cluster import JAVA_COMMAND, get_endpoint, wait_until

JOB_COUNT = int(os.environ.get("TENURE_CONFORMANCE_JOBS", "10000"))
WORKER_COMMANDS = {
    "java": [*JAVA_COMMAND, "io.tenure.examples.QueueWorker"],
    "python": [sys.executable, Path(__file__).parents[1] / "python/examples/worker.py"],
    "go": ["tenure-go-worker"],
}


class Dispatcher:
    def __init__(self, client):
        self.client = client
        self.submitted_count = 0
        client.delete_prefix("{jobs}/")
        self.cursor = next(client.read_feed()).cursor

    def submit_jobs(self, job_count):
        indexes = range(self.submitted_count, self.submitted_count + job_count)
        self.submitted_count += job_count
        for offset in range(0, job_count, 100):
            transaction = self.client.begin_transaction()
            for index in indexes[offset : offset + 100]:
                transaction.put(f"{{jobs}}/queue/{index:06}", f"job {index}")
            transaction.commit()

    def read_counts(self):
        return {entry.key.rpartition("/")[2]: int(entry.value) for entry in self.client.scan("{jobs}/finished/")}

    def count_unfinished_jobs(self):
        return self.submitted_count - sum(self.read_counts().values())

    def check_results(self):
        batches = self.client.read_feed(cursor=self.cursor, prefix="{jobs}/result/", until_caught_up=True)
        results = Counter(change.value.decode() for batch in batches for change in batch.changes)
        assert results == {f"JOB {index}": 1 for index in range(self.submitted_count)}
        assert list(self.client.scan("{jobs}/queue/")) == []
        assert self.count_unfinished_jobs() == 0


@pytest.fixture
def start_worker(cluster, start_process):
    ca_file = str(cluster.ca_file)
    environment = os.environ | {
        "TENURE_ACCESS_TOKEN": cluster.token,
        "TENURE_CA_FILE": ca_file,
        "SSL_CERT_FILE": ca_file,
    }

    def start_worker(language):
        endpoints = ",".join(get_endpoint(language, url) for url in cluster.gateway_urls)
        return start_process([*WORKER_COMMANDS[language], endpoints], env=environment)

    return start_worker


@pytest.mark.parametrize("language", WORKER_COMMANDS)
def test_job_takes_two_calls(cluster, observer, start_worker, language):
    job_count = 300
    dispatcher = Dispatcher(observer)
    dispatcher.submit_jobs(job_count)
    # A feed stream makes no calls, so the nodes count only the worker's.
    batches = observer.read_feed(cursor=dispatcher.cursor, prefix="{jobs}/finished/")
    start_time, initial_call_count = time.monotonic(), cluster.count_calls()
    start_worker(language)
    assert any(int(change.value) == job_count for batch in batches for change in batch.changes)
    call_count = cluster.count_calls() - initial_call_count
    # An idle worker polls once per second.
    assert 2 * job_count <= call_count <= 2 * job_count + 2 + (time.monotonic() - start_time)
    dispatcher.check_results()


@pytest.mark.timeout(600)
def test_each_job_is_finished_once(cluster, observer, start_worker):
    dispatcher = Dispatcher(observer)
    workers = [start_worker(language) for language in [*WORKER_COMMANDS] * 3]

    def kill_workers():
        for worker in workers[: len(WORKER_COMMANDS)]:
            worker.kill()
        del workers[: len(WORKER_COMMANDS)]

    def run_jobs(job_count, inject_fault):
        dispatcher.submit_jobs(job_count)
        wait_until(lambda: dispatcher.count_unfinished_jobs() < job_count)
        inject_fault()
        assert dispatcher.count_unfinished_jobs() > 0, "the queue was empty before the fault"
        wait_until(lambda: dispatcher.count_unfinished_jobs() == 0, timeout=180)

    while dispatcher.read_counts().keys() != WORKER_COMMANDS.keys():
        dispatcher.submit_jobs(len(workers))
        wait_until(lambda: dispatcher.count_unfinished_jobs() == 0)
        time.sleep(0.1)
    phase_job_count = (JOB_COUNT - dispatcher.submitted_count) // 5
    run_jobs(phase_job_count, kill_workers)
    run_jobs(phase_job_count, lambda: cluster.kill_server("gateway-0"))
    first_primary = cluster.show_partition("{jobs}/")["primary"]
    run_jobs(phase_job_count, lambda: cluster.kill_server(first_primary))
    with cluster.restart_node(first_primary, "{jobs}/"):
        second_primary = cluster.show_partition("{jobs}/")["primary"]
        run_jobs(phase_job_count, lambda: cluster.kill_server(second_primary))
        run_jobs(JOB_COUNT - dispatcher.submitted_count, kill_workers)
        dispatcher.check_results()
        print(f"finished jobs: {dispatcher.read_counts()}; killed nodes: {first_primary}, {second_primary}")
