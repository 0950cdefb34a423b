"""The transaction builder."""

import base64
from typing import Self

from ._lock import Lock
from ._model import Commit, Json, encode_value, omit_none, to_milliseconds
from ._transport import Transport


class Transaction:
    """Operations in one partition, which `commit` applies atomically if all conditions hold."""

    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._conditions: list[Json] = []
        self._operations: list[Json] = []
        self._fences: list[Lock] = []
        self._released_locks: list[Lock] = []

    def if_version(self, key: str, version: int) -> Self:
        """Requires `key` to have `version`. An absent key has version 0."""
        self._conditions.append({"key": key, "version": version})
        return self

    def if_held(self, lock: Lock) -> Self:
        """Requires the token of `lock` to be current."""
        self._fences.append(lock)
        return self

    def put(self, key: str, value: bytes | str, *, ttl: float | None = None) -> Self:
        encoded_value = base64.b64encode(encode_value(value)).decode()
        self._operations.append(omit_none({"put": key, "value_base64": encoded_value, "ttl_ms": to_milliseconds(ttl)}))
        return self

    def delete(self, key: str) -> Self:
        self._operations.append({"delete": key})
        return self

    def increment(self, key: str, delta: int = 1) -> Self:
        self._operations.append({"increment": key, "delta": delta})
        return self

    def release(self, lock: Lock) -> Self:
        """Requires `lock` to be held, and releases it. `commit` stops its renewal, whatever the result."""
        self._released_locks.append(lock)
        return self

    def commit(self) -> Commit:
        conditions = self._conditions + [lock._build_fence() for lock in self._fences]
        releases = [{"release": lock.name, "token": lock._build_fence()["token"]} for lock in self._released_locks]
        for lock in self._released_locks:
            lock._stop_renewal(lost=False)
        body = {"conditions": conditions, "operations": self._operations + releases}
        response = self._transport.call("POST", "/v1/transactions", body)
        for lock in self._released_locks:
            lock._released = True
        return Commit(response["version"], response.get("counters", {}))
