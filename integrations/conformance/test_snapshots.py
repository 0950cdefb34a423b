"""Snapshots and application cursors in every client."""

import uuid
from collections import Counter

import pytest
from cluster import wait_until
from test_clients import expect_error


@pytest.fixture
def prefix():
    """Its keys are in all partitions."""
    return uuid.uuid4().hex + "/"


def put_keys(observer, prefix, indexes, value=b"\x01"):
    keys = [f"{prefix}{index:04}" for index in indexes]
    for key in keys:
        observer.put(key, value)
    return keys


def read_changes(client):
    changes = []
    while batch := client.call("read_batch"):
        changes += batch["changes"]
    return changes


def test_snapshot_has_the_keys_and_locks_of_its_prefixes_and_partitions(client, observer, prefix):
    keys = put_keys(observer, prefix + "a/", range(30))
    put_keys(observer, prefix + "b/", range(3))
    observer.delete(keys.pop())
    lock = observer.acquire_lock(prefix + "c/lock", ttl=60)
    options = {"start": "snapshot", "prefixes": [prefix + "a/", prefix + "c/"], "finite": True}
    client.call("read_feed", **options)
    rows = read_changes(client)
    expected = [(key, "put", True) for key in keys] + [(lock.name, "lock_grant", True)]
    assert sorted((row["key"], row["kind"], row["snapshot"]) for row in rows) == expected
    client.call("read_feed", partitions=[1, 3], snapshot_if_expired=True, **options)
    selected_ids = sorted(row["id"] for row in rows if row["partition"] in (1, 3))
    assert sorted(row["id"] for row in read_changes(client)) == selected_ids
    with expect_error("invalid_argument"):
        client.call("read_feed", partitions=[4], **options)
        read_changes(client)


def test_copy_from_snapshot_equals_the_store_after_failover(client, observer, fail_over, prefix):
    # The values exceed the buffers of a reader, so the failover precedes the last rows.
    keys = put_keys(observer, prefix, range(400), b"\xff" * 150_000)
    copy, row_ids = {}, Counter()

    def apply_batch():
        batch = client.call("read_batch")
        for change in batch["changes"]:
            row_ids[change["id"]] += 1
            if change["kind"] == "put":
                copy[change["key"]] = bytes.fromhex(change["value"])
            else:
                copy.pop(change["key"], None)
        return batch["snapshot_complete"]

    client.call("read_feed", prefix, start="snapshot")
    while not copy:
        assert not apply_batch()
    fail_over(keys[0])
    for key in keys[::7]:
        observer.delete(key)
    put_keys(observer, prefix, range(1, 500, 7))
    expected = {entry.key: entry.value for entry in observer.scan(prefix)}
    while not apply_batch():
        pass
    assert copy.keys() >= set(keys) - set(keys[::7])
    while copy != expected:
        apply_batch()
    assert set(row_ids.values()) == {1}


class Database:
    """An application's output, with a token and a cursor for each shard."""

    def __init__(self):
        self.tokens, self.cursors, self.keys = {}, {}, []
        self.assignments = set()

    def handle_callback(self, callback, shard, token):
        if callback == "revoked":
            self.assignments.remove((shard, token))
            return None
        assert token > self.tokens.get(shard, 0)
        self.tokens[shard] = token
        self.assignments.add((shard, token))
        return self.cursors.get(shard)

    def try_apply(self, batch):
        if any(self.tokens[shard] != token for shard, token, _ in batch["cursors"]):
            return False
        self.cursors |= {shard: cursor for shard, _, cursor in batch["cursors"]}
        self.keys += [change["key"] for change in batch["changes"]]
        return True

    def apply_batches(self, client, key_count=float("inf")):
        while len(self.keys) < key_count and (batch := client.call("read_shard_batch")):
            if self.try_apply(batch):
                client.call("acknowledge")


def open_instance(client, database, prefix, **options):
    client.handle_callback = database.handle_callback
    options = {"consumer": prefix[:-1], "start": "snapshot", "max_batch_changes": 5} | options
    client.call("consume_exactly_once", prefix, **options)


def read_nonempty_batch(client, database):
    while not (batch := client.call("read_shard_batch"))["changes"]:
        assert database.try_apply(batch)
        client.call("acknowledge")
    return batch


def test_unacknowledged_batches_apply_once(client, observer, prefix):
    keys, database = put_keys(observer, prefix, range(40)), Database()
    open_instance(client, database, prefix, finite=True)
    read_nonempty_batch(client, database)  # Its transaction aborts.
    assert database.try_apply(read_nonempty_batch(client, database))  # Its transaction has an unknown outcome.
    database.apply_batches(client)
    assert sorted(database.keys) == keys
    assert client.call("get_consumer_info", consumer=prefix[:-1])["snapshot_complete"]


def test_stored_cursors_decide_after_a_restore_of_the_output(client, observer, prefix):
    keys, database = put_keys(observer, prefix, range(10)), Database()
    open_instance(client, database, prefix, finite=True)
    database.apply_batches(client)
    backup = dict(database.cursors), list(database.keys)
    keys += put_keys(observer, prefix, range(10, 20))
    for _ in range(2):
        database.cursors, database.keys = dict(backup[0]), list(backup[1])
        open_instance(client, database, prefix, finite=True)
        database.apply_batches(client)
        assert sorted(database.keys) == keys


def test_application_cursors_apply_each_change_once_through_failover(client, observer, fail_over, prefix):
    keys, database = put_keys(observer, prefix, range(100)), Database()
    open_instance(client, database, prefix)
    database.apply_batches(client, 30)
    batch = read_nonempty_batch(client, database)
    fail_over(keys[0])
    assert database.try_apply(batch)
    client.call("acknowledge")
    keys += put_keys(observer, prefix, range(100, 200))
    database.apply_batches(client, len(keys))
    assert sorted(database.keys) == keys
    assert database.assignments == set(database.tokens.items())


def test_second_instance_takes_over_shards(client, observer, prefix):
    database = Database()
    open_instance(client, database, prefix)
    keys = put_keys(observer, prefix, range(20))
    database.apply_batches(client, len(keys))
    first_assignments = set(database.assignments)
    other_batches = observer.consume_exactly_once(prefix[:-1], lambda shard: None, prefix=prefix)

    def has_lost_shard():
        keys.extend(put_keys(observer, prefix, range(len(keys), len(keys) + 20)))
        assert database.try_apply(client.call("read_shard_batch"))
        client.call("acknowledge")
        return database.assignments < first_assignments

    wait_until(has_lost_shard)
    other_batches.close()
    database.apply_batches(client, len(keys))
    assert sorted(database.keys) == keys
