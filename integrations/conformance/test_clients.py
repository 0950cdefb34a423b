"""The behavior that every client must have."""

import select
import signal
import socket
import ssl
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
import tenure
from cluster import wait_until


def expect_error(code):
    return pytest.raises(tenure.TenureError, match=f"^{code}:")


def read_values(client, count=float("inf")):
    values = []
    while len(values) < count and (batch := client.call("read_batch")):
        values += batch["values"]
    return values


def test_keys_and_values_round_trip(client, key):
    for suffix, value in {"a/../b": "", "ü +%2F?#&=": "c3bc0d0a", "binary": "00ff" * 500_000}.items():
        version = client.call("put", key + suffix, value=value, version=0)
        assert client.call("get", key + suffix) == {"key": key + suffix, "value": value, "version": version}
        assert client.call("scan", key + suffix) == [key + suffix]
        with expect_error("condition_failed") as failure:
            client.call("put", key + suffix, version=0)
        assert (failure.value.key, failure.value.current_version) == (key + suffix, version)
        assert client.call("delete", key + suffix, version=version) is True
        assert client.call("delete", key + suffix) is False
        assert client.call("get", key + suffix) is None
    client.call("put", key, ttl=0.1)
    wait_until(lambda: client.call("get", key) is None)


def test_oversized_value_is_rejected(client, key):
    with expect_error("(invalid_argument|body_too_large)"):
        client.call("put", key, value="00" * 20_000_000)


def test_scan_reads_every_page(client, observer, key):
    expected = [f"{key}{index}" for index in range(5)]
    for name in expected:
        observer.put(name, "x" * 600_000)
    assert client.call("scan", key) == expected


def test_scan_continues_with_larger_pages(client, observer):
    prefix = "{" + uuid.uuid4().hex + "}"
    expected = [f"{prefix}{index:04}" for index in range(2200)]
    for start in range(0, len(expected), 100):
        transaction = observer.begin_transaction()
        for name in expected[start : start + 100]:
            transaction.put(name, "")
        transaction.commit()
    assert client.call("scan", prefix) == expected
    assert client.call("scan", prefix, limit=2100) == expected[:2100]


def test_range_scan_and_prefix_deletion_cover_all_partitions(client, observer):
    prefix = uuid.uuid4().hex + "/"
    keys = [f"{prefix}{index}" for index in range(10)]
    for name in [*keys, prefix[:-1]]:
        observer.put(name, "")
    assert client.call("scan", prefix, end_before=keys[4]) == keys[:4]
    assert client.call("scan", prefix, reverse=True, end_before=keys[4]) == keys[:4:-1]
    assert client.call("scan", prefix, reverse=True, limit=2) == keys[:7:-1]
    assert client.call("delete_prefix", prefix) == len(keys)
    assert client.call("scan", prefix[:-1]) == [prefix[:-1]]


def test_python_prefix_deletion_ends_at_unanswered_attempt():
    with socket.create_server(("127.0.0.1", 0)) as server, ThreadPoolExecutor() as executor:
        client = tenure.Client(f"http://127.0.0.1:{server.getsockname()[1]}")
        deletion = executor.submit(client.delete_prefix, "prefix/")
        with server.accept()[0] as connection:
            connection.recv(65536)
        with expect_error("outcome_unknown"):
            deletion.result()
        assert select.select([server], [], [], 0)[0] == []


def count_waiters(observer, name):
    return observer.get_lock_info(name).waiter_count


def test_waiter_keeps_queue_position_for_several_periods(client, observer, key):
    lock = observer.acquire_lock(key)
    with ThreadPoolExecutor() as executor:
        first_token = executor.submit(client.call, "acquire", key, ttl=3, wait=60)
        wait_until(lambda: count_waiters(observer, key) == 1)
        second_lock = executor.submit(observer.acquire_lock, key, ttl=60, wait=60)
        wait_until(lambda: count_waiters(observer, key) == 2)
        with pytest.raises(TimeoutError):
            first_token.result(timeout=4)
        lock.release()
        first_token.result(timeout=20)
        assert not second_lock.done()
        client.call("release")
        assert second_lock.result().token > first_token.result()


def test_waiter_leaves_queue_at_timeout(client, observer, key):
    observer.acquire_lock(key)
    with expect_error("lock_held"):
        client.call("acquire", key, ttl=2, wait=1.5)
    wait_until(lambda: count_waiters(observer, key) == 0, timeout=1)


def test_suspend_ends_python_hold(observer, key, monkeypatch):
    lock = observer.acquire_lock(key, ttl=3600)
    read_clock = time.clock_gettime
    monkeypatch.setattr(time, "clock_gettime", lambda clock: read_clock(clock) + 3600 * (clock == time.CLOCK_BOOTTIME))
    assert not lock.is_held()
    assert lock.lost.wait(30)


def test_credentials_and_certificate_are_checked(connect_client, language, proxy, tmp_path):
    with expect_error("not_authorized" if language == "java" else "not_authenticated"):
        connect_client(endpoints=[proxy.endpoint], token="incorrect")
    other_authority = ssl.DER_cert_to_PEM_cert(ssl.create_default_context().get_ca_certs(binary_form=True)[0])
    (tmp_path / "ca.pem").write_text(other_authority)
    with expect_error("not_authorized" if language == "java" else "unavailable") as failure:
        connect_client(endpoints=[proxy.endpoint], ca_file=str(tmp_path / "ca.pem"), timeout=1)
    assert "certificate" in failure.value.message
    with expect_error("invalid_argument" if language == "java" else "invalid_configuration"):
        connect_client(endpoints=["http://" + proxy.endpoint.removeprefix("https://")])


def test_write_with_lost_response_applies_once(client, observer, proxy, key):
    proxy.mode = "disconnect"
    assert client.call("increment", key) == 1
    assert proxy.fault_injected.is_set()
    assert observer.get(key).value == b"1"


def test_outcome_is_unknown_only_if_request_was_sent(connect_client, observer, proxy, key):
    client = connect_client(endpoints=[proxy.endpoint], timeout=1)
    proxy.mode = "disconnect"
    with expect_error("outcome_unknown"):
        client.call("increment", key)
    with expect_error("unavailable"):
        client.call("increment", key)
    assert observer.get(key).value == b"1"


def test_renewal_fails_over_from_unresponsive_endpoint(client, observer, proxy, key):
    token = client.call("acquire", key, ttl=3)
    proxy.discard_requests = True
    assert not client.call("wait_for_loss", wait=3.5)
    with expect_error("lock_held"):
        observer.acquire_lock(key)
    client.call("put", key, fenced=True)
    client.call("release")
    assert not client.call("is_held")
    assert not client.call("wait_for_loss", wait=0)
    assert observer.acquire_lock(key).token > token


def test_partitioned_holder_is_notified_before_next_grant(connect_client, observer, proxy, key):
    client = connect_client(endpoints=[proxy.endpoint])
    client.call("acquire", key, ttl=2)
    proxy.discard_requests = True
    observer.acquire_lock(key, wait=30)
    assert client.call("wait_for_loss", wait=0)
    assert not client.call("is_held")


def test_paused_holder_does_not_resume(client, observer, key):
    client.call("acquire", key, ttl=1)
    client.process.send_signal(signal.SIGSTOP)
    observer.acquire_lock(key, wait=30)
    client.process.send_signal(signal.SIGCONT)
    assert not client.call("is_held")
    for operation in ("put", "delete", "increment"):
        with expect_error("stale_token"):
            client.call(operation, key, fenced=True)
    assert client.call("wait_for_loss", wait=30)
    assert observer.get(key) is None


def test_deadline_counts_from_first_send(client, proxy, key):
    proxy.delay = 0.5
    client.call("acquire", key, ttl=10)
    assert 0 < client.call("get_time_left") <= 10 * 0.88 - 0.5


def test_grant_is_usable_after_wait_longer_than_ttl(client, observer, key):
    token = observer.acquire_lock(key, ttl=4).token
    observer.close()
    assert client.call("acquire", key, ttl=1, wait=30) > token
    client.call("put", key, fenced=True)


def test_close_notifies_holder(client, key):
    client.call("acquire", key, ttl=60)
    client.call("close")
    assert client.call("wait_for_loss", wait=10)
    with expect_error("closed"):
        client.call("get", key)


def test_claim_with_lost_response_locks_one_job(client, observer, proxy, key):
    assert client.call("claim", key) is None
    version = observer.put(key + "1", b"\xff")
    observer.put(key + "2", b"")
    proxy.mode = "disconnect"
    assert client.call("claim", key) == {"key": key + "1", "value": "ff", "version": version}
    assert proxy.fault_injected.is_set()
    assert observer.claim_next(key).key == key + "2"


def test_transaction_is_atomic_and_applies_once(client, observer, proxy, key):
    queue = key + "queue/"
    observer.put(queue + "1", "first")
    job = client.call("claim", queue, ttl=60)
    observer.put(queue + "1", "second")
    with expect_error("condition_failed"):
        client.call("finish", key, version=job["version"])
    client.call("release")
    job = client.call("claim", queue, ttl=60)
    proxy.mode = "disconnect"
    assert client.call("finish", key, value="ff", version=job["version"]) == {key + "count": 1}
    assert proxy.fault_injected.is_set()
    assert {entry.key: entry.value for entry in observer.scan(key)} == {key + "count": b"1", key + "result": b"\xff"}
    assert observer.acquire_lock(queue + "1").is_held()


@pytest.mark.parametrize("operation", ["watch", "read_feed"])
def test_stream_resumes_without_gap_or_duplicate(client, observer, proxy, key, operation):
    observer.put(key, b"\x00")
    client.call(operation, key, start="earliest")
    assert read_values(client, 1) == ["00"]
    proxy.mode = "disconnect"
    expected = [f"{index:02x}" for index in range(120, 140)]
    for value in expected:
        observer.put(key, bytes.fromhex(value))
    assert read_values(client, len(expected)) == expected
    assert proxy.fault_injected.is_set()


def test_feed_resumes_from_saved_cursor(client, observer, key):
    observer.put(key, b"\x01")
    client.call("read_feed", key, start="earliest")
    while not (batch := client.call("read_batch"))["values"]:
        pass
    observer.put(key, b"\x02")
    client.call("read_feed", key, cursor=batch["cursor"], finite=True)
    assert read_values(client) == ["02"]
    with expect_error("invalid_argument"):
        client.call("read_feed", key, cursor="malformed")
        client.call("read_batch")


def test_consumer_continues_after_acknowledged_changes(client, observer, key):
    consumer = uuid.uuid4().hex
    for value in ("01", "02"):
        observer.put(key, bytes.fromhex(value))
        client.call("consume_feed", key, consumer=consumer, start="earliest", finite=True)
        assert read_values(client) == [value]
