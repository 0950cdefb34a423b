"""The transaction builder."""

from typing import Self

from ._lease import Lease, get_lease_id
from ._lock import Hold, Lock
from ._model import Commit, Json, decode_entry, encode_base64, omit_none, to_milliseconds
from ._transport import Transport


class Transaction:
    """Operations that `commit` applies atomically if all conditions hold.

    The keys may be in several partitions, unless a lock is released or a key has a lease.
    """

    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._conditions: list[Json] = []
        self._operations: list[Json] = []
        self._fences: list[Hold] = []
        self._released_locks: list[Lock] = []

    def if_version(self, key: str, version: int) -> Self:
        """Requires `key` to have `version`. An absent key has version 0."""
        self._conditions.append({"key": key, "version": version})
        return self

    def if_value(self, key: str, value: bytes | str) -> Self:
        """Requires `key` to exist and have `value`."""
        self._conditions.append({"key": key, "value_base64": encode_base64(value)})
        return self

    def if_held(self, lock: Hold) -> Self:
        """Requires the grant of a lock, or every grant of a lock set, to be live."""
        self._fences.append(lock)
        return self

    def get(self, key: str) -> Self:
        """Reads `key`, as it is before this transaction's changes, into `Commit.values`."""
        self._operations.append({"get": key})
        return self

    def put(self, key: str, value: bytes | str, *, ttl: float | None = None, lease: Lease | str | None = None) -> Self:
        operation = {"put": key, "value_base64": encode_base64(value), "ttl_ms": to_milliseconds(ttl)}
        self._operations.append(omit_none(operation | {"lease": get_lease_id(lease)}))
        return self

    def delete(self, key: str) -> Self:
        self._operations.append({"delete": key})
        return self

    def increment(self, key: str, delta: int = 1, *, min: int | None = None, max: int | None = None) -> Self:
        """Fails the transaction if the new value would be below `min` or above `max`."""
        self._operations.append(omit_none({"increment": key, "delta": delta, "min": min, "max": max}))
        return self

    def delay(self, key: str, delay: float) -> Self:
        """Keeps claims from the job `key`, which this transaction may also put, for `delay`. 0 ends a delay."""
        self._operations.append({"delay": key, "delay_ms": to_milliseconds(delay)})
        return self

    def release(self, lock: Lock) -> Self:
        """Requires `lock` to be held, and releases it. `commit` stops its renewal, whatever the result."""
        self._released_locks.append(lock)
        return self

    def commit(self) -> Commit:
        conditions = self._conditions + [fence for hold in self._fences for fence in hold._build_fences()]
        releases = [{"release": lock.name, "token": lock._build_fence()["token"]} for lock in self._released_locks]
        for lock in self._released_locks:
            lock._stop_renewal(lost=False)
        body = {"conditions": conditions, "operations": self._operations + releases}
        read_only = not releases and all("get" in operation for operation in self._operations)
        response = self._transport.call("POST", "/v1/transactions", body, repeatable=read_only)
        for lock in self._released_locks:
            lock._released = True
        values = {key: entry and decode_entry(entry) for key, entry in response.get("values", {}).items()}
        return Commit(response["version"], response.get("counters", {}), values, response.get("transaction_id"))
