"""Gets, value conditions, bounds and transactions across partitions in every client."""

import uuid

import pytest
from test_clients import expect_error


def test_entry_has_ttl(client, observer, key):
    observer.put(key, "")
    assert client.call("get_ttl", key) == 0
    observer.put(key, "", ttl=3600)
    assert 3500 < client.call("get_ttl", key) <= 3600


def test_increment_stays_within_bounds(client, observer, key):
    with expect_error("condition_failed") as failure:
        client.call("increment", key, min=2)
    assert (failure.value.key, observer.get(key)) == (key, None)
    assert client.call("increment", key, min=1, max=1) == 1
    with expect_error("condition_failed"):
        client.call("increment", key, max=1)
    with expect_error("invalid_argument"):
        client.call("increment", key, min=3, max=2)
    assert observer.get(key).value == b"1"


def test_transaction_compares_and_returns_previous_value(client, observer, key):
    with expect_error("condition_failed") as failure:
        client.call("swap", key, expected="", value="01")
    assert failure.value.key == key
    version = observer.put(key, b"\xff")
    assert client.call("swap", key, expected="ff", value="01", max=1) == {
        key: {"key": key, "value": "ff", "version": version}
    }
    for expected, failed_key in {"ff": key, "01": key + "count"}.items():
        with expect_error("condition_failed") as failure:
            client.call("swap", key, expected=expected, value="02", max=1)
        assert failure.value.key == failed_key
    assert observer.get(key).value == b"\x01"


def test_transaction_with_lost_response_returns_original_values(client, observer, proxy, key):
    version = observer.put(key, "a")
    proxy.mode = "disconnect"
    assert client.call("swap", key, expected="61", value="62") == {key: {"key": key, "value": "61", "version": version}}
    assert proxy.fault_injected.is_set()


def test_transaction_that_writes_gets_at_most_64_kib(client, observer, key):
    observer.put(key, bytes(65537))
    with expect_error("invalid_argument"):
        client.call("swap", key, expected="00" * 65537, value="")
    assert observer.get(key + "count") is None


def test_atomic_read_returns_up_to_4_mib(client, observer, key):
    keys = [f"{key}{index}" for index in range(5)]
    assert client.call("get_all_atomically", keys=[]) == {}
    for name in keys[:4]:
        observer.put(name, bytes(1 << 20))
    entries = client.call("get_all_atomically", keys=keys)
    assert {name: len(entry["value"]) for name, entry in entries.items()} == dict.fromkeys(keys[:4], 2 << 20)
    observer.put(keys[4], "x")
    with expect_error("invalid_argument"):
        client.call("get_all_atomically", keys=keys)


@pytest.fixture
def accounts(observer):
    """Two absent keys of different partitions with a common prefix."""
    prefix = f"{uuid.uuid4().hex}/"
    for index in range(100):
        keys = [prefix + "source", f"{prefix}target-{index}"]
        if observer.begin_transaction().delete(keys[0]).delete(keys[1]).commit().transaction_id:
            return keys
    pytest.fail("all keys are in one partition")


def test_transfer_between_partitions_is_atomic(client, observer, accounts):
    source, target = accounts
    observer.put(source, "1")
    result = client.call("transfer", source, keys=[target], min=0)
    assert (result["version"], result["counters"]) == (0, {source: 0, target: 1})
    with expect_error("condition_failed") as failure:
        client.call("transfer", source, keys=[target], min=0)
    assert failure.value.key == source
    entries = client.call("get_all_atomically", keys=accounts)
    assert {name: entry["value"] for name, entry in entries.items()} == {source: b"0".hex(), target: b"1".hex()}


def test_transfer_with_lost_response_takes_effect_once(client, observer, proxy, accounts):
    source, target = accounts
    client.call("get_all_atomically", keys=accounts)
    proxy.mode = "disconnect"
    assert client.call("transfer", source, keys=[target])["counters"] == {source: -1, target: 1}
    assert proxy.fault_injected.is_set()
    assert [observer.get(name).value for name in accounts] == [b"-1", b"1"]


def test_changes_name_their_transaction(client, observer, accounts):
    source, target = accounts
    cursor = next(observer.read_feed(prefix=source.removesuffix("source"))).cursor
    transaction_id = client.call("transfer", source, keys=[target])["id"]
    client.call("read_feed", source.removesuffix("source"), cursor=cursor, finite=True)
    transactions = []
    while batch := client.call("read_batch"):
        transactions += batch["transactions"]
    assert [(name, len(partitions)) for name, partitions in transactions] == [(transaction_id, 2)] * 2


def test_transaction_across_partitions_takes_largest_values(client, observer, accounts):
    value = bytes(range(256)) * 4096
    assert client.call("put_all_atomically", keys=accounts, value=value.hex()) == 0
    assert [observer.get(name).value == value for name in accounts] == [True, True]
