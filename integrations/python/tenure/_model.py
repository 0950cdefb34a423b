"""Results, errors and their JSON encoding."""

import base64
import math
from dataclasses import dataclass, field
from typing import Any

Json = dict[str, Any]


class TenureError(Exception):
    """A failed call. `code` is the HTTP API's `error`; only `outcome_unknown` may have had an effect."""

    def __init__(self, code: str, message: str, current_version: int | None = None, wait_id: str | None = None) -> None:
        super().__init__(code, message, current_version)
        self.code = code
        self.message = message
        self.current_version = current_version
        self.wait_id = wait_id
        self.server_time_ms: int | None = None
        self.lease: str | None = None
        self.key: str | None = None  # With `condition_failed`, the key of the failed condition or increment.

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


def create_unknown_outcome(last_error: TenureError) -> TenureError:
    """Returns the failure of a call of which an earlier attempt or step may have taken effect."""
    if last_error.code == "outcome_unknown":
        return last_error
    return TenureError("outcome_unknown", f"the call may have taken effect; last error: {last_error}")


@dataclass(frozen=True)
class Entry:
    """A key with its value and version. `ttl` is the time that it had left when it was read, if it has a TTL."""

    key: str
    value: bytes
    version: int
    ttl: float | None = field(default=None, compare=False, kw_only=True)


@dataclass(frozen=True)
class Commit:
    """A transaction's version, the new value of each incremented key, and each key that it read, or None if absent.

    With keys of several partitions the version is 0, and a write has the `transaction_id` of its changes.
    """

    version: int
    counters: dict[str, int]
    values: dict[str, Entry | None] = field(default_factory=dict)
    transaction_id: str | None = None


@dataclass(frozen=True)
class Change:
    """A committed change, or a row of the current state if `snapshot` is true."""

    id: str
    partition: int
    index: int
    kind: str
    key: str
    value: bytes
    token: int | None = None
    lease: str | None = None
    ttl_ms: int | None = None
    time: str | None = None
    principal: str | None = None
    expiry: bool = False
    snapshot: bool = False
    permits: int | None = None
    weight: int | None = None
    transaction_id: str | None = None
    transaction_partitions: tuple[int, ...] = ()


@dataclass(frozen=True)
class Batch:
    """Changes, possibly none, and the cursor after them. A named consumer's cursor is empty."""

    changes: list[Change]
    cursor: str
    snapshot_complete: bool


def to_milliseconds(seconds: float | None) -> int | None:
    return None if seconds is None else math.ceil(seconds * 1000)


def check_wait(wait: float) -> float:
    if not wait >= 0:
        raise ValueError(f"wait must be at least 0, but is {wait}")
    return wait


def omit_none(fields: Json) -> Json:
    return {name: value for name, value in fields.items() if value is not None}


def encode_value(value: bytes | str) -> bytes:
    if isinstance(value, bytes):
        return value
    return value.encode() if isinstance(value, str) else bytes(memoryview(value))


def encode_base64(value: bytes | str) -> str:
    return base64.b64encode(encode_value(value)).decode()


def decode_value(fields: Json) -> bytes:
    if "value_base64" in fields:
        return base64.b64decode(fields["value_base64"])
    return encode_value(fields.get("value", ""))


def decode_ttl(fields: Json) -> float | None:
    return fields["time_left_ms"] / 1000 if "time_left_ms" in fields else None


def decode_entry(fields: Json) -> Entry:
    return Entry(fields["key"], decode_value(fields), fields["version"], ttl=decode_ttl(fields))


def decode_error(fields: Json) -> TenureError:
    error = TenureError(fields["error"], fields["message"], fields.get("current_version"), fields.get("wait_id"))
    error.server_time_ms = fields.get("server_time_ms")
    error.lease = fields.get("lease")
    error.key = fields.get("key")
    return error


def decode_changes(fields: Json) -> list[Change]:
    return [decode_change(change) for change in fields["changes"]]


def decode_change(fields: Json) -> Change:
    # The constructor of a frozen dataclass takes most of a feed's time. Absent fields get the defaults of the class.
    change = object.__new__(Change)
    attributes = vars(change)
    attributes.update(fields, value=decode_value(fields))
    attributes.pop("value_base64", None)
    if "transaction_partitions" in fields:
        attributes["transaction_partitions"] = tuple(fields["transaction_partitions"])
    return change
