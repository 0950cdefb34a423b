"""The behavior of shared locks, permits and lock sets that every client must have."""

import signal
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
import tenure
from cluster import wait_until
from tenure._transport import build_path
from test_clients import count_waiters, expect_error


@pytest.fixture
def prefix():
    return uuid.uuid4().hex + "/"


@pytest.fixture
def names(prefix):
    """Enough names to cover every partition."""
    return [f"{prefix}{index} ü&#" for index in range(24)]


def list_held_locks(observer, prefix):
    page = observer._transport.call("GET", f"/v1/locks?prefix={prefix}", repeatable=True)
    return [lock["lock"] for lock in page["locks"]]


def test_shared_holders_exclude_only_an_exclusive_one(client, observer, key):
    token = client.call("acquire", key, shared=True)
    with observer.acquire_lock(key, shared=True) as later_lock:
        assert later_lock.token > token
        client.call("put", key, fenced=True)
    with expect_error("lock_held"):
        observer.acquire_lock(key)
    client.call("release")
    observer.acquire_lock(key)
    with expect_error("lock_held"):
        client.call("acquire", key, shared=True)


def test_permits_bound_the_held_weight(client, observer, key):
    lock = observer.acquire_lock(key, permits=3, weight=2)
    with expect_error("lock_held"):
        client.call("acquire", key, permits=3, weight=2)
    with expect_error("condition_failed"):
        client.call("acquire", key, permits=4)
    with expect_error("invalid_argument"):
        client.call("acquire", key, permits=3, weight=4)
    with ThreadPoolExecutor() as executor:
        token = executor.submit(client.call, "acquire", key, permits=3, weight=2, ttl=1, wait=60)
        wait_until(lambda: count_waiters(observer, key) == 1)
        with expect_error("lock_held"):
            observer.acquire_lock(key, permits=3)
        lock.release()
        assert token.result() > lock.token
    assert observer.acquire_lock(key, permits=3).is_held()


def test_permit_with_lost_response_is_granted_once(client, observer, proxy, key):
    proxy.mode = "disconnect"
    client.call("acquire", key, permits=2, ttl=60)
    assert proxy.fault_injected.is_set()
    assert observer.acquire_lock(key, permits=2).is_held()


def test_watch_reports_each_shared_grant(observer, key):
    locks = [observer.acquire_lock(key, permits=5, weight=weight) for weight in (1, 2)]
    changes = next(observer.watch(lock=key)).changes
    assert [(change.kind, change.token, change.permits, change.weight) for change in changes] == [
        ("shared_lock_grant", locks[0].token, 5, 1),
        ("shared_lock_grant", locks[1].token, 5, 2),
    ]


def test_set_is_renewed_fences_and_is_released(client, observer, prefix, names, key):
    tokens = client.call("acquire_all", keys=names, ttl=2)
    assert tokens.keys() == set(names)
    assert not client.call("wait_for_loss", wait=2.5)
    assert list_held_locks(observer, prefix) == sorted(names)
    client.call("put_under_set", key)
    client.call("release")
    assert list_held_locks(observer, prefix) == []
    with expect_error("stale_token"):
        client.call("put_under_set", key)
    assert all(token > tokens[name] for name, token in observer.acquire_all(names).tokens.items())


def test_refused_set_holds_nothing(client, observer, prefix, names):
    for name in names[:4]:
        with observer.acquire_lock(name):
            for wait in (0, 0.2):
                with expect_error("lock_held"):
                    client.call("acquire_all", keys=names, ttl=60, wait=wait)
                assert list_held_locks(observer, prefix) == [name]


def test_set_takes_permits(client, observer, names):
    client.call("acquire_all", keys=names, permits=2)
    observer.acquire_lock(names[0], permits=2)
    with expect_error("lock_held"):
        observer.acquire_lock(names[0], permits=2)


def test_python_set_takes_a_mode_for_each_lock(observer, names):
    modes = {names[0]: tenure.LockMode(), names[1]: tenure.LockMode(shared=True)}
    with observer.acquire_all(modes), observer.acquire_lock(names[1], shared=True), expect_error("lock_held"):
        observer.acquire_lock(names[0], shared=True)


def test_invalid_set_is_rejected(client, names):
    for keys in ([], [names[0], names[0]], [str(index) for index in range(129)]):
        with expect_error("invalid_argument"):
            client.call("acquire_all", keys=keys)


def test_sets_in_opposite_orders_do_not_deadlock(client, observer, names):
    def run_rival():
        for _ in range(10):
            observer.acquire_all(names[::-1], wait=30).release()

    with ThreadPoolExecutor() as executor:
        rival = executor.submit(run_rival)
        for _ in range(10):
            client.call("acquire_all", keys=names, wait=30)
            client.call("release")
        rival.result()


def test_set_is_usable_after_wait_longer_than_ttl(client, observer, names, key):
    observer.acquire_lock(names[0], ttl=4)
    observer.close()
    client.call("acquire_all", keys=names, ttl=2, wait=30)
    client.call("put_under_set", key)


def test_set_with_lost_response_is_acquired_once(client, observer, proxy, prefix, names):
    proxy.mode = "disconnect"
    client.call("acquire_all", keys=names, ttl=60)
    assert proxy.fault_injected.is_set()
    client.call("release")
    assert list_held_locks(observer, prefix) == []


def test_set_of_exited_waiter_is_released(client, language, observer, prefix, names):
    observer.acquire_lock(names[0])
    with ThreadPoolExecutor() as executor:
        # A server sees the closed connection of an HTTP caller. A Java client's leases expire.
        executor.submit(client.call, "acquire_all", keys=names, ttl=2 if language == "java" else 3600, wait=600)
        wait_until(lambda: count_waiters(observer, names[0]) == 1)
        client.process.send_signal(signal.SIGKILL)
    wait_until(lambda: count_waiters(observer, names[0]) == 0, timeout=20)
    wait_until(lambda: list_held_locks(observer, prefix) == [names[0]], timeout=20)


def test_revocation_of_one_lock_ends_the_set(client, observer, prefix, names):
    tokens = client.call("acquire_all", keys=names, ttl=2)
    lock_path = build_path("locks", names[5])
    assert observer._transport.call("DELETE", f"{lock_path}?token={tokens[names[5]]}") == {"revoked": True}
    assert client.call("wait_for_loss", wait=5)
    wait_until(lambda: list_held_locks(observer, prefix) == [], timeout=20)


def acquire_in_group(client, names, ttl):
    """Returns the tokens of a set and of single locks. The last lock is the adapter's hold."""
    client.call("create_group", ttl=ttl)
    tokens = client.call("acquire_all", keys=names[:4], grouped=True)
    return tokens | {name: client.call("acquire", name, grouped=True) for name in names[4:]}


def test_group_outlasts_released_member_and_releases_the_others(client, observer, prefix, names):
    acquire_in_group(client, names, ttl=2)
    client.call("release")
    client.call("select_group")
    assert not client.call("wait_for_loss", wait=2.5)
    assert 0 < client.call("get_time_left") <= 2
    assert list_held_locks(observer, prefix) == sorted(names[:-1])
    client.call("release")
    assert list_held_locks(observer, prefix) == []
    assert not client.call("is_held")
    assert not client.call("wait_for_loss", wait=0)
    with expect_error("lease_not_found"):
        client.call("acquire", names[0], grouped=True)


def test_group_renews_with_one_call_for_each_partition(client, cluster, names):
    acquire_in_group(client, names, ttl=4)
    client.call("select_group")
    assert not client.call("wait_for_loss", wait=2)
    call_count = cluster.count_calls()
    assert not client.call("wait_for_loss", wait=2)
    assert 0 < cluster.count_calls() - call_count < len(names)


def test_revocation_of_one_member_ends_the_group(client, observer, prefix, names):
    tokens = acquire_in_group(client, names, ttl=2)
    lock_path = build_path("locks", names[5])
    assert observer._transport.call("DELETE", f"{lock_path}?token={tokens[names[5]]}") == {"revoked": True}
    assert client.call("wait_for_loss", wait=5)
    client.call("select_group")
    assert client.call("wait_for_loss", wait=5)
    assert not client.call("is_held")
    wait_until(lambda: list_held_locks(observer, prefix) == [], timeout=20)


def test_paused_group_is_lost_unless_it_is_empty(client, observer, key):
    client.call("create_group", ttl=1)
    observer.put(key + "job", b"")
    for has_member in (False, True):
        if has_member:
            client.call("claim", key, grouped=True)
        client.call("select_group")
        client.process.send_signal(signal.SIGSTOP)
        observer.acquire_lock(key + "job", wait=30).release()
        client.process.send_signal(signal.SIGCONT)
        assert client.call("is_held") != has_member
    assert client.call("wait_for_loss", wait=5)


def test_group_release_in_an_outage_takes_one_timeout(connect_client, proxy, names):
    client = connect_client(endpoints=[proxy.endpoint], timeout=2)
    acquire_in_group(client, names, ttl=60)
    client.call("select_group")
    proxy.discard_requests = True
    start_time = time.monotonic()
    with expect_error("(outcome_unknown|unavailable)"):
        client.call("release")
    assert time.monotonic() - start_time < 20  # A timeout for each of the 21 members would be 42 s.
