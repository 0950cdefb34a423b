"""The client's calls."""

import json
import math
import secrets
import ssl
import threading
import weakref
from collections.abc import Callable, Generator, Iterable, Iterator, Mapping, Sequence
from contextlib import closing, suppress
from dataclasses import dataclass
from functools import partial
from typing import Self, TypeVar, Unpack

from ._batch import delete_keys, list_unique_keys, put_values, read_keys
from ._clock import read_clock
from ._consumer import ConsumerInstance, ConsumerOptions, Shard, ShardBatch
from ._feed import FeedOptions, encode_feed_options, open_stream, read_batches
from ._lease import Lease, LeasedLock, get_lease_id
from ._lock import GrantHold, Hold, Lock, LockMode, LockSet
from ._lock_group import LockGroup
from ._lock_set import request_lock_set
from ._model import (
    Batch,
    Entry,
    Json,
    TenureError,
    check_wait,
    create_unknown_outcome,
    decode_entry,
    decode_ttl,
    decode_value,
    encode_value,
    omit_none,
    to_milliseconds,
)
from ._process import ProcessLocal
from ._status import (
    ConsumerInfo,
    ConsumerStatus,
    Leader,
    LeaseInfo,
    LockInfo,
    decode_consumer_info,
    decode_consumer_status,
    decode_lease_info,
    decode_lock_info,
)
from ._transaction import Transaction
from ._transport import RETRY_WINDOW, Transport, add_query, build_path, encode_body

CLAIMS_PATH = "/v1/claims"
DEFAULT_TTL = 10
FIRST_PAGE_SIZE = 1000
MAX_PAGE_SIZE = 10_000
MAX_LOCK_PAGE_SIZE = 1000
# A grant that was never returned has no holder, and expires with its lease.
REPEATED_WAIT_CODES = {"lock_held", "not_found", "stale_token", "lease_not_found", "outcome_unknown"}

T = TypeVar("T")


@dataclass(frozen=True)
class Job(Entry):
    """A claimed key, and the lock of the same name. `attempt` counts the claims since the key was last written."""

    lock: Lock
    attempt: int


class HoldRegistry:
    """The locks and lock sets that one client has acquired in one process."""

    def __init__(self) -> None:
        self._mutex = threading.RLock()  # A signal handler may close the client.
        self._locks: weakref.WeakSet[Hold] = weakref.WeakSet()

    def add_lock(self, lock: Hold) -> None:
        with self._mutex:
            self._locks.add(lock)

    def list_locks(self) -> list[Hold]:
        with self._mutex:
            return list(self._locks)


class Client:
    """A thread-safe and fork-safe client. It uses the first of `endpoints` until that fails, and then the next.

    `endpoints` are URLs, as a sequence or separated by commas. A call is retried for `timeout` seconds.
    """

    def __init__(
        self,
        endpoints: str | Sequence[str],
        *,
        access_token: str | None = None,
        ssl_context: ssl.SSLContext | None = None,
        timeout: float = 30,
    ) -> None:
        urls = endpoints.split(",") if isinstance(endpoints, str) else endpoints
        self._transport = Transport(urls, access_token, ssl_context, timeout)
        self._timeout = timeout
        self._locks = ProcessLocal(HoldRegistry(), HoldRegistry)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Closes the connections. Locks that are still held are lost, and expire with their leases.

        It waits up to the client's `timeout` for the `on_lost` callbacks, unless one of them calls it.
        """
        self._transport.close()
        locks = self._locks.get().list_locks()
        for lock in locks:
            lock._stop_renewal(lost=True)
        deadline = read_clock() + self._timeout
        for lock in locks:
            lock._wait_for_callback(deadline - read_clock())

    def get(self, key: str) -> Entry | None:
        """Returns None if `key` is absent."""
        fields = self._find_resource(build_path("keys", key))
        return None if fields is None else decode_entry(fields | {"key": key})

    def get_all(self, keys: Iterable[str]) -> dict[str, Entry]:
        """Reads any number of `keys`, each at its own instant, and returns those that exist in their order."""
        return read_keys(self._transport, list_unique_keys(keys))

    def put_all(self, values: Mapping[str, bytes | str]) -> dict[str, int]:
        """Stores any number of `values`, not atomically, and returns their versions."""
        return put_values(self._transport, values)

    def delete_all(self, keys: Iterable[str]) -> int:
        """Deletes any number of `keys`, not atomically, and returns how many existed."""
        return delete_keys(self._transport, list_unique_keys(keys))

    def get_all_atomically(self, keys: Iterable[str]) -> dict[str, Entry]:
        """Reads up to 128 `keys` of any partitions at one instant, and returns those that exist."""
        transaction = self.begin_transaction()
        unique_keys = list_unique_keys(keys)
        for key in unique_keys:
            transaction.get(key)
        return {key: entry for key, entry in transaction.commit().values.items() if entry} if unique_keys else {}

    def put(
        self,
        key: str,
        value: bytes | str,
        *,
        if_version: int | None = None,
        ttl: float | None = None,
        lease: Lease | str | None = None,
        delay: float | None = None,
        fence: Lock | None = None,
    ) -> int:
        """Returns the new version. An `if_version` of 0 requires an absent key. No claim gets the key for `delay`.

        The key ends after `ttl`, or with `lease`: a lease of its partition, or the id of one.
        """
        query = {"if_version": if_version, "ttl_ms": to_milliseconds(ttl), "delay_ms": to_milliseconds(delay)}
        target = add_query(build_path("keys", key), query | {"lease": get_lease_id(lease)} | encode_fence(fence))
        return int(self._transport.call("PUT", target, encode_value(value))["version"])

    def delete(self, key: str, *, if_version: int | None = None, fence: Lock | None = None) -> bool:
        """Returns whether `key` existed."""
        target = add_query(build_path("keys", key), {"if_version": if_version} | encode_fence(fence))
        return bool(self._transport.call("DELETE", target)["existed"])

    def increment(
        self, key: str, delta: int = 1, *, min: int | None = None, max: int | None = None, fence: Lock | None = None
    ) -> int:
        """Returns the counter's new value. Raises `condition_failed` if that would be below `min` or above `max`."""
        body = omit_none({"delta": delta, "min": min, "max": max}) | encode_fence(fence)
        return int(self._transport.call("POST", build_path("counters", key), body)["value"])

    def scan(
        self,
        prefix: str,
        *,
        start_after: str | None = None,
        end_before: str | None = None,
        reverse: bool = False,
        limit: int | None = None,
    ) -> Iterator[Entry]:
        """Yields the keys with `prefix` in order. The bounds apply in that direction. The listing is not a snapshot."""
        if limit is not None and limit < 0:
            raise ValueError(f"limit must be at least 0, but is {limit}")
        query: Json = {"prefix": prefix, "start_after": start_after, "end_before": end_before}
        query["reverse"] = json.dumps(reverse)
        remaining_count = math.inf if limit is None else limit
        page_size = FIRST_PAGE_SIZE
        while remaining_count > 0:
            query["limit"] = min(remaining_count, page_size)
            page_size = MAX_PAGE_SIZE
            page = self._transport.call("GET", add_query("/v1/keys", query), repeatable=True)
            yield from map(decode_entry, page["keys"])
            if "next_start_after" not in page:
                return
            remaining_count -= len(page["keys"])
            query["start_after"] = page["next_start_after"]

    def delete_prefix(self, prefix: str) -> int:
        """Deletes the keys with `prefix`, not atomically. After `outcome_unknown`, the deletion may still run."""
        query: Json = {"prefix": prefix}
        deleted_count = 0
        while True:
            try:
                page = self._transport.call("DELETE", add_query("/v1/keys", query), send_once=True)
            except TenureError as error:
                raise (create_unknown_outcome(error) if deleted_count else error) from None
            deleted_count += int(page["deleted"])
            if "next_start_after" not in page:
                return deleted_count
            query["start_after"] = page["next_start_after"]

    def begin_transaction(self) -> Transaction:
        """Returns a builder, which sends nothing before its `commit`."""
        return Transaction(self._transport)

    def acquire_lock(
        self,
        name: str,
        *,
        ttl: float | None = None,
        wait: float = 0,
        holder: str | None = None,
        on_lost: Callable[[], object] | None = None,
        group: LockGroup | None = None,
        lease: Lease | None = None,
        shared: bool = False,
        permits: int | None = None,
        weight: int | None = None,
    ) -> Lock:
        """Raises `lock_held` after `wait`. `on_lost` runs on a background thread when `Lock.lost` is set.

        The grant is exclusive unless it is `shared`, or takes `weight` (by default 1) of `permits`.
        `ttl` is 10, or that of the `group` that the lock joins, or that of a `lease` of its partition.
        That `lease` is lost if the outcome of the acquisition or of the release is unknown.
        """
        parameters = {"holder": holder} | LockMode(shared, permits, weight)._encode()
        path = build_path("locks", name)
        if lease is None:
            return self._request_grant(path, parameters, ttl, wait, on_lost, group, lambda lock, _: lock)
        if ttl is not None or group or not isinstance(lease, Lease) or lease._transport is not self._transport:
            raise ValueError("lease must be a Lease that this client has granted, and excludes ttl and group")
        # An invalid argument must raise here, where it does not end the lease.
        check_wait(wait)
        encode_body(parameters)
        with lease._abandon_on_interrupt():
            lock = LeasedLock(lease, lease._request_grant(path, parameters, wait), on_lost)
            return self._start_hold(lock, partial(lease._add_lock, lock), lambda: lock)

    def get_lock_info(self, name: str) -> LockInfo | None:
        """Returns None if the lock is free."""
        fields = self._find_resource(build_path("locks", name))
        return None if fields is None else decode_lock_info(fields)

    def list_locks(self, prefix: str = "") -> Iterator[LockInfo]:
        """Yields the held locks with `prefix` in order of name. The listing is not a snapshot."""
        query: Json = {"prefix": prefix, "limit": MAX_LOCK_PAGE_SIZE}
        while True:
            page = self._transport.call("GET", add_query("/v1/locks", query), repeatable=True)
            yield from map(decode_lock_info, page["locks"])
            if "next_start_after" not in page:
                return
            query["start_after"] = page["next_start_after"]

    def check_token(self, name: str, token: int) -> bool:
        """Returns whether `token` is that of a live grant of the lock `name`."""
        return self._find_resource(add_query(build_path("grants", name), {"token": token}), "stale_token") is not None

    def revoke_lock(self, name: str, token: int) -> None:
        """Blocks the renewals of a grant's lease, so the lock moves at its holder's deadline."""
        target = add_query(build_path("locks", name), {"token": token})
        # The client's own secret would free one of its locks under the holder.
        self._transport.call("DELETE", target, release_secret=secrets.token_hex(16))

    def grant_lease(
        self, partition_key: str, *, ttl: float = DEFAULT_TTL, on_lost: Callable[[], object] | None = None
    ) -> Lease:
        """Creates a lease in the partition of `partition_key`, which is a key or a hash tag."""
        first_send_time = read_clock()
        body = {"partition_key": partition_key, "ttl_ms": to_milliseconds(ttl)}
        lease = Lease(self._transport, self._transport.call("POST", "/v1/leases", body), first_send_time, ttl, on_lost)
        return self._start_grant(lease, None, lambda: lease)

    def get_lease_info(self, lease_id: str) -> LeaseInfo | None:
        """Returns None if the lease has ended."""
        fields = self._find_resource(build_path("leases", lease_id), "lease_not_found")
        return None if fields is None else decode_lease_info(fields)

    def renew_lease(self, lease_id: str) -> None:
        """Restarts the period of a lease once. Raises `lease_not_found` if it has ended or is revoked."""
        self._transport.call("POST", f"{build_path('leases', lease_id)}/renew", {}, repeatable=True)

    def revoke_lease(self, lease_id: str) -> None:
        """Blocks the renewals of a lease, so it ends at its holder's deadline."""
        self._transport.call("POST", f"{build_path('leases', lease_id)}/revoke", {})

    def campaign(
        self,
        election: str,
        candidate: str,
        *,
        ttl: float = DEFAULT_TTL,
        wait: float = math.inf,
        on_lost: Callable[[], object] | None = None,
    ) -> Lock:
        """Blocks until `candidate` is elected, first in first out. Raises `lock_held` after `wait`.

        The result is the lock `election`. Its token is the term, and its release resigns.
        """
        return self.acquire_lock(election, ttl=ttl, wait=wait, holder=candidate, on_lost=on_lost)

    def get_leader(self, election: str) -> Leader | None:
        """Returns None if `election` has no leader."""
        lock = self.get_lock_info(election)
        return Leader(lock.grants[0].holder, lock.grants[0].token) if lock else None

    def observe_leader(self, election: str) -> Generator[Leader | None, None, None]:
        """Yields the leader or None, and then each change. It reads the latest leader, so it may skip a short term."""
        with closing(self.watch(lock=election)) as batches:
            leader = self.get_leader(election)
            yield leader
            for batch in batches:
                if batch.changes and (new_leader := self.get_leader(election)) != leader:
                    leader = new_leader
                    yield leader

    def create_lock_group(self, *, ttl: float = DEFAULT_TTL, on_lost: Callable[[], object] | None = None) -> LockGroup:
        """Creates one lease for locks of any partitions, which join it as their `group`. It sends nothing."""
        group = LockGroup(self._transport, ttl, on_lost)
        return self._start_hold(group, group._start_threads, lambda: group)

    def acquire_all(
        self,
        names: Iterable[str] | Mapping[str, LockMode],
        *,
        ttl: float | None = None,
        wait: float = 0,
        holder: str | None = None,
        on_lost: Callable[[], object] | None = None,
        group: LockGroup | None = None,
        shared: bool = False,
        permits: int | None = None,
        weight: int | None = None,
    ) -> LockSet:
        """Acquires all locks or none, without deadlock.

        The options are those of `acquire_lock`, and apply to every lock. Instead, `names` may map each to its mode.
        """
        if isinstance(names, str):
            raise TypeError(f"names must be a collection of lock names, but is the string {names!r}")
        common_mode = LockMode(shared, permits, weight)
        if isinstance(names, Mapping) and common_mode != LockMode():
            raise ValueError(f"names has a mode for each lock, which excludes {common_mode}")
        modes = names.items() if isinstance(names, Mapping) else [(name, common_mode) for name in names]
        locks = [{"lock": name} | mode._encode() for name, mode in modes]
        ttl = self._select_ttl(ttl, group)
        lock_set = request_lock_set(
            self._transport, locks, ttl=ttl, wait=wait, timeout=self._timeout, holder=holder, on_lost=on_lost
        )
        return self._start_grant(lock_set, group, lambda: lock_set)

    def claim_next(
        self,
        prefix: str,
        *,
        ttl: float | None = None,
        wait: float = 0,
        holder: str | None = None,
        on_lost: Callable[[], object] | None = None,
        group: LockGroup | None = None,
        max_attempts: int | None = None,
        dead_letter: str | None = None,
    ) -> Job | None:
        """Locks the first unlocked key with the hash-tagged `prefix`, or returns None after `wait`.

        A job that has had `max_attempts` claims is moved to the prefix `dead_letter` instead.
        """
        parameters = {"prefix": prefix, "holder": holder, "max_attempts": max_attempts, "dead_letter": dead_letter}
        try:
            return self._request_grant(CLAIMS_PATH, parameters, ttl, wait, on_lost, group, decode_job)
        except TenureError as error:
            if error.code == "not_found":
                return None
            raise

    def retry_later(self, job: Job, delay: float) -> None:
        """Releases `job`, which is not claimed again for `delay` and keeps its attempts."""
        self.begin_transaction().delay(job.key, delay).release(job.lock).commit()

    def watch(
        self, *, key: str | None = None, lock: str | None = None, prefix: str | None = None, cursor: str | None = None
    ) -> Generator[Batch, None, None]:
        """Yields the state of one `key`, `lock` or hash-tagged `prefix`, and then each change."""
        parameters = {"key": key, "lock": lock, "prefix": prefix, "cursor": cursor}
        return open_stream(read_batches(self._transport, "GET", "/v1/watch", parameters))

    def read_feed(self, **options: Unpack[FeedOptions]) -> Generator[Batch, None, None]:
        """Yields each change after `cursor`, or else from `start`: latest, earliest, snapshot or an ISO 8601 time."""
        return open_stream(read_batches(self._transport, "POST", "/v1/feed", encode_feed_options(options)))

    def consume_feed(self, name: str, **options: Unpack[ConsumerOptions]) -> Generator[Batch, None, None]:
        """Runs an instance of the consumer `name`. Requesting the next batch acknowledges the previous one."""
        instance = ConsumerInstance(self._transport, name, options)

        def generate_batches() -> Generator[Batch | None, None, None]:
            with closing(instance.consume_batches()) as batches:
                for batch in batches:
                    yield Batch(batch.changes, "", False) if batch else None

        return open_stream(generate_batches())

    def consume_exactly_once(
        self,
        name: str,
        on_assigned: Callable[[Shard], str | None],
        on_revoked: Callable[[Shard], object] | None = None,
        **options: Unpack[ConsumerOptions],
    ) -> Generator[ShardBatch, None, None]:
        """Runs an instance of the consumer `name`, whose cursors the application stores with its output.

        `on_assigned` raises the shard's stored token to `shard.token`, and returns its stored cursor or None.
        Store each batch in one transaction that aborts unless each stored token is the shard's, and acknowledge it.
        Both callbacks run on the thread that requests a batch.
        """
        return open_stream(ConsumerInstance(self._transport, name, options, on_assigned, on_revoked).consume_batches())

    def list_consumers(self) -> list[ConsumerStatus]:
        """Returns every consumer in order of name. It needs admin permission."""
        response = self._transport.call("GET", "/v1/consumers?fresh=true", repeatable=True)
        return [decode_consumer_status(fields) for fields in response["consumers"]]

    def get_consumer_info(self, name: str) -> ConsumerInfo | None:
        """Returns None if the consumer does not exist."""
        fields = self._find_resource(build_path("consumers", name))
        return None if fields is None else decode_consumer_info(fields)

    def reset_consumer(self, name: str, *, start: str | None = None, cursor: str | None = None) -> None:
        """Moves a stopped consumer to either `start` or `cursor`."""
        self._transport.call("POST", f"{build_path('consumers', name)}/reset", {"from": start, "cursor": cursor})

    def skip_change(self, name: str, change_id: str) -> None:
        """Moves a stopped consumer past a change, which must be the next in its partition."""
        self._transport.call("POST", f"{build_path('consumers', name)}/skip", {"id": change_id})

    def delete_consumer(self, name: str) -> bool:
        """Deletes a stopped consumer with its cursor, and returns whether it existed."""
        return bool(self._transport.call("DELETE", build_path("consumers", name))["existed"])

    def _find_resource(self, target: str, absence_code: str = "not_found") -> Json | None:
        try:
            return self._transport.call("GET", target, repeatable=True)
        except TenureError as error:
            if error.code == absence_code:
                return None
            raise

    def _request_grant(
        self,
        path: str,
        parameters: Json,
        ttl: float | None,
        wait: float,
        on_lost: Callable[[], object] | None,
        group: LockGroup | None,
        create_result: Callable[[Lock, Json], T],
    ) -> T:
        ttl = self._select_ttl(ttl, group)
        wait_deadline = read_clock() + check_wait(wait)
        wait_id = None
        possibly_granted = False
        while True:
            first_send_time = read_clock()
            remaining_wait = max(0, wait_deadline - first_send_time)
            # Short requests detect an unresponsive endpoint, and leave half of the retry window for their retries.
            request_wait = min(remaining_wait, ttl / 2, RETRY_WINDOW / 2)
            body = parameters | {"ttl_ms": to_milliseconds(ttl), "wait_ms": to_milliseconds(request_wait)}
            if path != CLAIMS_PATH:
                body |= {"keep_queued": request_wait < remaining_wait, "wait_id": wait_id}
            try:
                grant = self._transport.call("POST", path, body, wait=request_wait)
                possibly_granted = True
                lock = Lock(self._transport, grant, first_send_time, ttl, on_lost)
            except TenureError as error:
                if error.lease:
                    # No attempt has returned this grant, so it has no holder. If this call fails, it expires.
                    with suppress(TenureError):
                        self._transport.call("DELETE", build_path("leases", error.lease))
                still_queued = bool(wait_id) and error.code not in ("lock_held", "lease_not_found")
                possibly_granted |= still_queued or error.code in ("outcome_unknown", "stale_token")
                # After the deadline, a request with wait_id leaves the queue.
                wait_id = error.wait_id
                if not wait_id and (error.code not in REPEATED_WAIT_CODES or read_clock() >= wait_deadline):
                    if error.code == "lease_not_found" and not possibly_granted:
                        error = TenureError("lock_held", f"the lock was not granted in time: {error.message}")
                    raise (create_unknown_outcome(error) if possibly_granted else error) from None
            else:
                return self._start_grant(lock, group, partial(create_result, lock, grant))

    def _select_ttl(self, ttl: float | None, group: LockGroup | None) -> float:
        if group:
            return group._check_usable(self._transport, ttl)
        return DEFAULT_TTL if ttl is None else ttl

    def _start_grant(self, hold: GrantHold, group: LockGroup | None, create_result: Callable[[], T]) -> T:
        start_renewal = partial(group._add_member, hold) if group else hold._start_threads
        return self._start_hold(hold, start_renewal, create_result)

    def _start_hold(self, hold: Hold, start_renewal: Callable[[], None], create_result: Callable[[], T]) -> T:
        try:
            self._locks.get().add_lock(hold)
            if self._transport.is_closed():
                raise create_unknown_outcome(TenureError("closed", "the client was closed before the grant"))
            start_renewal()
            return create_result()
        except BaseException:
            # A signal handler can raise here. The caller gets no lock, so the grant must expire.
            hold._stop_renewal(lost=False)
            raise


def decode_job(lock: Lock, grant: Json) -> Job:
    return Job(
        grant["key"], decode_value(grant), grant["version"], lock, grant.get("attempt", 0), ttl=decode_ttl(grant)
    )


def encode_fence(lock: Lock | None) -> Json:
    return lock._build_fence() if lock else {}
