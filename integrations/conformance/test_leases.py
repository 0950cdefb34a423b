"""Leases and elections in every client."""

import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster import wait_until
from test_clients import count_waiters, expect_error


def attach_keys_and_lock(client, key):
    client.call("put", key + "a", leased=True)
    client.call("put_all_atomically", keys=[key + "b"], leased=True)
    return client.call("acquire", key + "lock", leased=True)


def test_keys_and_locks_end_with_their_lease(client, observer, proxy, key):
    proxy.mode = "disconnect"
    lease = client.call("grant_lease", key, ttl=60)
    attach_keys_and_lock(client, key)
    client.call("put", key + "fenced", fenced=True)
    client.call("renew_lease", lease=lease)
    info = client.call("get_lease_info", lease=lease)
    assert 0 < info.pop("time_left") <= 60
    assert info == {"id": lease, "ttl": 60, "revoked": False, "keys": [key + "a", key + "b"], "locks": [key + "lock"]}
    client.call("select_lease")
    client.call("release")
    assert not client.call("wait_for_loss", wait=0)
    assert client.call("get_lease_info", lease=lease) is None
    assert [entry.key for entry in observer.scan(key)] == [key + "fenced"]
    assert observer.get_lock_info(key + "lock") is None
    with expect_error("stale_token"):
        client.call("put", key, fenced=True)
    for operation in ("put", "acquire", "renew_lease", "revoke_lease"):
        with expect_error("lease_not_found"):
            client.call(operation, key, leased=True, lease=lease)


def test_lease_outlives_its_lock_and_its_waits(client, observer, key):
    lease = client.call("grant_lease", key, ttl=3)
    lock = observer.acquire_lock(key)
    with expect_error("lock_held"):
        client.call("acquire", key, leased=True, wait=2)
    wait_until(lambda: count_waiters(observer, key) == 0, timeout=1)
    with ThreadPoolExecutor() as executor:
        token = executor.submit(client.call, "acquire", key, leased=True, wait=60)
        with pytest.raises(TimeoutError):
            token.result(timeout=3.5)
        lock.release()
    assert [(grant.token, grant.lease) for grant in observer.get_lock_info(key).grants] == [(token.result(), lease)]
    with expect_error("lock_held"):
        client.call("acquire", key, leased=True, wait=0.3)
    client.call("release")
    assert observer.get_lock_info(key) is None
    client.call("select_lease")
    assert client.call("is_held")


def test_revocation_ends_the_lease_and_its_lock(client, observer, key):
    lease = client.call("grant_lease", key, ttl=4)
    attach_keys_and_lock(client, key)
    client.call("revoke_lease", lease=lease)
    assert client.call("get_lease_info", lease=lease)["revoked"]
    observer.acquire_lock(key + "lock", wait=30)
    assert client.call("wait_for_loss", wait=0)
    client.call("select_lease")
    assert not client.call("is_held")
    assert list(observer.scan(key)) == []


def test_paused_lease_holder_does_not_resume(client, observer, key):
    client.call("grant_lease", key, ttl=2)
    attach_keys_and_lock(client, key)
    client.process.send_signal(signal.SIGSTOP)
    observer.acquire_lock(key + "lock", wait=30)
    client.process.send_signal(signal.SIGCONT)
    assert not client.call("is_held")
    assert client.call("wait_for_loss", wait=30)


def test_unanswered_acquisition_does_not_last_as_long_as_its_lease(connect_client, observer, proxy, key):
    client = connect_client(endpoints=[proxy.endpoint], timeout=1)
    client.call("grant_lease", key, ttl=8)
    proxy.mode = "disconnect"
    with expect_error("outcome_unknown"):
        client.call("acquire", key, leased=True)
    proxy.mode = "forward"
    assert observer.acquire_lock(key, wait=30).is_held()


def test_lease_survives_failover(client, observer, fail_over, key):
    lease = client.call("grant_lease", key, ttl=8)
    token = attach_keys_and_lock(client, key)
    fail_over(key)
    assert not client.call("wait_for_loss", wait=10)
    assert client.call("get_lease_info", lease=lease)["keys"] == [key + "a", key + "b"]
    assert observer.check_token(key + "lock", token)
    client.call("select_lease")
    client.call("release")
    assert list(observer.scan(key)) == []


def test_observer_follows_each_leader(client, observer, key):
    assert client.call("get_leader", key) is None
    assert client.call("observe_leader", key) is None
    with observer.campaign(key, "first") as leadership:
        assert client.call("wait_for_leader_change") == ["first", leadership.token]
        assert client.call("get_leader", key) == ["first", leadership.token]
    assert client.call("wait_for_leader_change") is None
    term = client.call("campaign", key, holder="second", ttl=10)
    assert term > leadership.token
    assert client.call("wait_for_leader_change") == ["second", term]


def test_election_keeps_leader_candidates_and_observers_through_failover(client, observer, fail_over, key):
    leadership = observer.campaign(key, "first", ttl=20)
    assert client.call("observe_leader", key) == ["first", leadership.token]
    with ThreadPoolExecutor() as executor:
        second_term = executor.submit(client.call, "campaign", key, holder="second", ttl=20)
        wait_until(lambda: count_waiters(observer, key) == 1)
        third_leadership = executor.submit(observer.campaign, key, "third", ttl=20, wait=90)
        wait_until(lambda: count_waiters(observer, key) == 2)
        fail_over(key)
        observer.put(key, "", fence=leadership)
        assert not second_term.done()
        leadership.release()
        terms = {"first": leadership.token}
        # An HTTP candidate whose connection has broken queues again.
        wait_until(lambda: second_term.done() or third_leadership.done())
        if third_leadership.done():
            assert not second_term.done()
            third_leadership.result().release()
        terms["second"] = second_term.result()
        assert client.call("wait_for_leader_change") == ["second", terms["second"]]
        client.call("put", key, fenced=True)
        client.call("release")
        terms["third"] = third_leadership.result().token
    assert terms["first"] < min(terms["second"], terms["third"])
    assert terms["second"] != terms["third"]
