"""Runs the jobs in `jobs/pending/{ID}` until none is left. Any number of workers can run at once.

A job's value is its duration in seconds. One transaction deletes it, writes `jobs/done/{ID}` and
releases its lock, so each job gets exactly one result. The braces put all three in one partition.
"""

import argparse
import json
import os
import socket
import sys
import time

from tenure_http import Client, Lock, TenureError, format_path, read_clock

PENDING_PREFIX = "jobs/pending/"
STEP_SECONDS = 0.02
POLL_INTERVAL_SECONDS = 0.2


def execute_job(specification: str, lock: Lock) -> str | None:
    """Simulate the work in short steps. Return its outcome, or None as soon as `lock` is lost."""
    try:
        end_time = read_clock() + float(specification)
    except ValueError:
        return f"failed: duration {specification[:100]!r} is not a number"
    while lock.is_held():
        if read_clock() >= end_time:
            return "completed"
        time.sleep(STEP_SECONDS)  # A real step passes lock.token to the resource that it drives.
    return None


def process_job(client: Client, job_id: str, worker_name: str, ttl_seconds: float) -> None:
    """Run one job under its lock. Raise TenureError if another worker has the job or finished it."""
    pending_key = PENDING_PREFIX + job_id
    lock = Lock(client, f"jobs/lock/{job_id}", ttl_seconds, worker_name)
    release = {"release": lock.name, "token": lock.token}
    try:
        job = client.send_request("GET", format_path("keys", pending_key))
        print(f"started {job_id!r} with token {lock.token}", flush=True)
        outcome = execute_job(job.get("value", ""), lock)
        lock.end_hold()
        if outcome is None:
            print(f"lost {job_id!r}", flush=True)
            return
        result = json.dumps({"worker": worker_name, "token": lock.token, "outcome": outcome})
        transaction = {
            "conditions": [{"key": pending_key, "version": job["version"]}],
            "operations": [{"delete": pending_key}, {"put": f"jobs/done/{job_id}", "value": result}, release],
        }
        client.send_request("POST", "/v1/transactions", transaction, lock.secret)
        print(f"finished {job_id!r}", flush=True)
    except TenureError as error:
        lock.end_hold()
        if error.code in ("not_found", "condition_failed"):
            client.send_request("POST", "/v1/transactions", {"operations": [release]}, lock.secret)
        raise


def process_pending_jobs(client: Client, worker_name: str, ttl_seconds: float) -> None:
    """Return once no job is pending."""
    while pending_keys := [entry["key"] for entry in client.scan_keys(PENDING_PREFIX)]:
        for key in pending_keys:
            try:
                process_job(client, key.removeprefix(PENDING_PREFIX), worker_name, ttl_seconds)
            except TenureError as error:
                if error.code not in ("lock_held", "not_found", "condition_failed", "stale_token"):
                    raise
        time.sleep(POLL_INTERVAL_SECONDS)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="TENURE_CA_FILE and TENURE_TOKEN select TLS.")
    parser.add_argument("--endpoints", default="127.0.0.1:7900,127.0.0.1:7901,127.0.0.1:7902", help="HTTP addresses")
    parser.add_argument("--name", default=f"{socket.gethostname()}-{os.getpid()}", help="the label of its locks")
    parser.add_argument("--ttl", type=float, default=10, help="the lease period in seconds")
    arguments = parser.parse_args()
    client = Client(arguments.endpoints.split(","), os.environ.get("TENURE_CA_FILE"), os.environ.get("TENURE_TOKEN"))
    try:
        process_pending_jobs(client, arguments.name, arguments.ttl)
    except TenureError as error:
        sys.exit(str(error))


if __name__ == "__main__":
    main()
