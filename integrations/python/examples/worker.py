"""Finishes the jobs under {jobs}/queue/ until it is stopped. Usage: worker.py URL[,URL...]"""

import os
import ssl
import sys

import tenure


def finish_next_job(client: tenure.Client) -> None:
    job = client.claim_next("{jobs}/queue/", ttl=5, wait=30, max_attempts=10, dead_letter="{jobs}/dead/")
    if job is None:
        return
    with job.lock:
        result = job.value.upper()
        transaction = client.begin_transaction().if_version(job.key, job.version).delete(job.key)
        transaction.put(job.key.replace("/queue/", "/result/", 1), result)
        transaction.increment("{jobs}/finished/python").release(job.lock).commit()


def main() -> None:
    ca_file = os.environ.get("TENURE_CA_FILE")
    ssl_context = ssl.create_default_context(cafile=ca_file) if ca_file else None
    with tenure.Client(
        sys.argv[1], access_token=os.environ.get("TENURE_ACCESS_TOKEN"), ssl_context=ssl_context
    ) as client:
        while True:
            try:
                finish_next_job(client)
            except tenure.TenureError as error:
                if error.code in ("not_authenticated", "not_authorized", "invalid_argument"):
                    raise
                # An unfinished job is claimed again, until it moves to {jobs}/dead/.
                print(error, file=sys.stderr)


if __name__ == "__main__":
    main()
