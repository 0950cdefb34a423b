"""Batches, and the listings of locks and consumers, in every client."""

import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest
from cluster import wait_until
from test_clients import count_waiters, expect_error, read_values


def test_batch_get_reads_every_key_through_a_lost_response(client, observer, proxy):
    prefix = uuid.uuid4().hex
    keys = [f"{prefix}/ü{index}" for index in range(2500)]
    values = {keys[0]: b"", keys[999]: b"\xff", keys[1000]: b'"', keys[2499]: b"last"}
    expected = {
        key: {"key": key, "value": value.hex(), "version": observer.put(key, value)} for key, value in values.items()
    }
    proxy.mode = "disconnect"
    assert client.call("get_all", keys=keys + keys[:1]) == expected
    assert client.call("get_all", keys=[]) == {}
    with expect_error("invalid_argument"):
        client.call("get_all", keys=[keys[0], ""])


def test_batch_get_exceeds_the_size_of_one_response(client, observer, key):
    values = {f"{key}{index}": bytes([128 + index]) * 1_000_000 for index in range(12)}
    for name, value in values.items():
        observer.put(name, value)
    entries = client.call("get_all", keys=[f"{key}absent/{index}" for index in range(8)] + list(values))
    assert {name: bytes.fromhex(entry["value"]) for name, entry in entries.items()} == values


@pytest.mark.parametrize(("key_count", "value"), [(2500, b"\xff"), (6, b"\xff" * 2**20)], ids=["small", "large"])
def test_batch_writes_apply_once_through_a_lost_response(client, observer, proxy, key_count, value):
    prefix = uuid.uuid4().hex
    keys = [f"{prefix}/{index}" for index in range(key_count)]
    with closing(observer.read_feed(prefix=prefix)) as batches:
        cursor = next(batches).cursor
    proxy.mode = "disconnect"
    versions = client.call("put_all", keys=keys, value=value.hex())
    assert {entry.key: (entry.value, entry.version) for entry in observer.scan(prefix)} == {
        key: (value, versions[key]) for key in keys
    }
    assert client.call("delete_all", keys=[*keys, keys[0], prefix]) == key_count
    batches = observer.read_feed(cursor=cursor, prefix=prefix, until_caught_up=True)
    assert Counter(change.kind for batch in batches for change in batch.changes) == {
        "put": key_count,
        "delete": key_count,
    }
    assert (client.call("put_all", keys=[]), client.call("delete_all", keys=[])) == ({}, 0)
    with expect_error("invalid_argument"):
        client.call("put_all", keys=[keys[0], ""])
    assert observer.get(keys[0]) is None


def test_batch_writes_complete_through_failover(client, observer, fail_over):
    prefix = uuid.uuid4().hex
    keys = [f"{prefix}/{index}" for index in range(5000)]
    fail_over(keys[0])
    versions = client.call("put_all", keys=keys)
    assert {entry.key: entry.version for entry in observer.scan(prefix)} == versions
    assert versions.keys() == set(keys)


def test_lock_info_has_grants_and_waiters(client, observer, key):
    assert client.call("get_lock_info", key) is None
    locks = [observer.acquire_lock(key, ttl=60, holder=f"h{weight}", permits=3, weight=weight) for weight in (2, 1)]
    with ThreadPoolExecutor() as executor:
        waiter = executor.submit(observer.acquire_lock, key, ttl=60, wait=60, holder="next")
        wait_until(lambda: count_waiters(observer, key) == 1)
        info = client.call("get_lock_info", key)
        for lock in locks:
            lock.release()
    assert 0 < info.pop("time_left") <= 60
    grants = [[locks[0].token, locks[0].lease, "h2", "tests", 2], [locks[1].token, locks[1].lease, "h1", "tests", 1]]
    assert info == {"name": key, "grants": grants, "waiter_count": 1, "waiters": ["next"]}
    lock = waiter.result()
    assert client.call("get_lock_info", key)["grants"] == [[lock.token, lock.lease, "next", "tests", 0]]


def test_lock_listing_reads_every_page_of_all_partitions(client, observer):
    prefix = uuid.uuid4().hex
    tokens = {}
    for start in range(0, 1100, 100):
        names = [f"{prefix}/{index:04}" for index in range(start, start + 100)]
        tokens |= observer.acquire_all(names, ttl=600).tokens
    assert [(lock["name"], lock["grants"][0][0]) for lock in client.call("list_locks", prefix)] == list(tokens.items())
    assert client.call("list_locks", prefix + "/absent") == []


def test_revoked_lock_stays_held_until_its_holder_has_stopped(client, observer, key):
    lock = observer.acquire_lock(key, ttl=4)
    assert client.call("check_token", key, fencing_token=lock.token)
    assert not client.call("check_token", key, fencing_token=lock.token + 1)
    client.call("revoke_lock", key, fencing_token=lock.token)
    client.call("acquire", key, wait=30)
    assert lock.lost.is_set()
    assert not client.call("check_token", key, fencing_token=lock.token)


def test_python_revocation_does_not_free_a_lock_under_its_own_holder(observer, key):
    lock = observer.acquire_lock(key, ttl=60)
    observer.revoke_lock(key, lock.token)
    with expect_error("lock_held"):
        observer.acquire_lock(key)


def test_consumer_is_listed_with_its_instance_and_lag(client, observer, key):
    consumer = uuid.uuid4().hex
    assert consumer not in client.call("list_consumers")
    assert client.call("get_consumer_info", consumer=consumer) is None
    for value in ("01", "02", "03"):
        observer.put(key, bytes.fromhex(value))
    client.call("consume_feed", key, consumer=consumer, start="earliest", label="first", max_batch_changes=2)
    assert read_values(client, 1) == ["01", "02"]
    instance_count, lag_records, retention = client.call("list_consumers")[consumer]
    assert instance_count == 1 and lag_records >= 1 and retention > 0
    shards = client.call("get_consumer_info", consumer=consumer)["shards"]
    assert [shard[:2] for shard in shards] == [[index, "first"] for index in range(len(shards))]
    assert sum(shard[2] for shard in shards) >= 1
    with expect_error("lock_held"):
        client.call("delete_consumer", consumer=consumer)


def test_stopped_consumer_is_reset_skipped_and_deleted(client, observer, key):
    consumer = uuid.uuid4().hex

    def consume_values():
        client.call("consume_feed", key, consumer=consumer, start="earliest", finite=True)
        return read_values(client)

    observer.put(key, b"\x01")
    batches = list(observer.read_feed(start="earliest", prefix=key, until_caught_up=True))
    observer.put(key, b"\x02")
    assert consume_values() == ["01", "02"]
    client.call("reset_consumer", consumer=consumer, cursor=batches[-1].cursor)
    assert consume_values() == ["02"]
    client.call("reset_consumer", consumer=consumer, start="earliest")
    (first_change,) = [change for batch in batches for change in batch.changes]
    client.call("skip_change", consumer=consumer, change_id=first_change.id)
    assert consume_values() == ["02"]
    assert client.call("delete_consumer", consumer=consumer) is True
    assert client.call("delete_consumer", consumer=consumer) is False
