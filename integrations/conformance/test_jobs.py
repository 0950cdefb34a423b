"""Attempts, delays and dead letters in every client."""

import time

from test_clients import expect_error


def claim_job(client, key, **options):
    return client.call("claim_job", key + "queue/", **{"max_attempts": 2, "dead_letter": key + "dead/"} | options)


def test_failing_job_moves_to_dead_letter_prefix(client, observer, key):
    observer.put(key + "queue/1", b"\xff")
    observer.put(key + "queue/2", "")
    for attempt in (1, 2):
        assert claim_job(client, key) == [key + "queue/1", attempt]
        client.call("retry_later", delay=0)
    assert claim_job(client, key) == [key + "queue/2", 1]
    assert {entry.key: entry.value for entry in observer.scan(key)} == {key + "dead/1": b"\xff", key + "queue/2": b""}


def test_delayed_job_is_claimed_after_its_delay(client, observer, key):
    client.call("submit_job", key + "queue/1", delay=3600)
    assert observer.get(key + "queue/1") is not None
    assert claim_job(client, key) is None
    start_time = time.monotonic()
    client.call("submit_job", key + "queue/2", delay=0.5)
    assert claim_job(client, key, wait=30) == [key + "queue/2", 1]
    assert time.monotonic() - start_time >= 0.49
    client.call("retry_later", delay=3600)
    assert claim_job(client, key) is None
    observer.begin_transaction().delay(key + "queue/2", 0).commit()
    assert claim_job(client, key) == [key + "queue/2", 2]


def test_claim_with_lost_response_counts_once(client, observer, proxy, key):
    observer.put(key + "queue/1", "")
    proxy.mode = "disconnect"
    assert claim_job(client, key) == [key + "queue/1", 1]
    assert proxy.fault_injected.is_set()


def test_invalid_job_options_are_rejected(client, key):
    for options in ({"max_attempts": 0}, {"dead_letter": "dead/"}, {"dead_letter": key + "queue/dead/"}):
        with expect_error("invalid_argument"):
            claim_job(client, key, **options)
    for name, delay in {"untagged": 1, key: -1}.items():
        with expect_error("invalid_argument"):
            client.call("submit_job", name, delay=delay)
