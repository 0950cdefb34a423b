"""Gets, value conditions and bounds in every client."""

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
