"""The servers' view of locks, leases, elections and consumers. No deadline may be counted from it."""

from dataclasses import dataclass

from ._model import Json


@dataclass(frozen=True)
class Grant:
    """One grant of a lock. `permits` and `weight` are None if it is exclusive."""

    token: int
    lease: str
    holder: str
    principal: str
    address: str
    time_left: float
    permits: int | None
    weight: int | None


@dataclass(frozen=True)
class Waiter:
    lease: str
    holder: str
    principal: str
    address: str
    permits: int | None
    weight: int | None


@dataclass(frozen=True)
class LockInfo:
    """A held lock with its grants, oldest first. `waiters` has the first 100, and is empty in a listing."""

    name: str
    grants: list[Grant]
    waiter_count: int
    waiters: list[Waiter]


@dataclass(frozen=True)
class LeaseInfo:
    """A lease with its attached keys and locks. If it is `revoked`, its renewals are refused."""

    id: str
    ttl: float
    time_left: float
    revoked: bool
    keys: list[str]
    locks: list[str]


@dataclass(frozen=True)
class Leader:
    """A leader as others see it. Its `term` is larger than that of every earlier leader."""

    candidate: str
    term: int


@dataclass(frozen=True)
class ConsumerStatus:
    """A named consumer. `lag` is the age of the oldest of the `lag_records` log records after its cursor."""

    name: str
    instance_count: int
    lag_records: int
    lag: float
    retention: float
    expired_partitions: int
    unavailable_partitions: int
    snapshot_partitions: int
    at_risk: bool
    warning: str | None


@dataclass(frozen=True)
class ShardStatus:
    """A consumer's shard. `owner` is the label of the instance that has it."""

    index: int
    owner: str | None
    lag_records: int
    lag: float
    expired_partitions: int
    unavailable_partitions: int


@dataclass(frozen=True)
class ConsumerInfo:
    """A consumer's shards. `snapshot_complete` tells whether all instances have committed their snapshots."""

    snapshot_complete: bool
    shards: list[ShardStatus]


def decode_lock_info(fields: Json) -> LockInfo:
    grants = [
        Grant(token=grant["token"], time_left=grant["time_left_ms"] / 1000, **select_claim_fields(grant))
        for grant in fields.get("holders", [fields])
    ]
    waiters = [Waiter(**select_claim_fields(waiter)) for waiter in fields.get("queue", [])]
    return LockInfo(fields["lock"], grants, fields["waiters"], waiters)


def select_claim_fields(fields: Json) -> Json:
    return {name: fields.get(name) for name in ("lease", "holder", "principal", "address", "permits", "weight")}


def decode_lease_info(fields: Json) -> LeaseInfo:
    ttl, time_left = fields["ttl_ms"] / 1000, fields["time_left_ms"] / 1000
    return LeaseInfo(fields["lease"], ttl, time_left, fields["revoked"], fields["keys"], fields["locks"])


def select_lag_fields(fields: Json) -> Json:
    counts = {name: fields[name] for name in ("lag_records", "expired_partitions", "unavailable_partitions")}
    return counts | {"lag": fields["lag_ms"] / 1000}


def decode_consumer_status(fields: Json) -> ConsumerStatus:
    return ConsumerStatus(
        name=fields["name"],
        instance_count=fields["instances"],
        retention=fields["retention_ms"] / 1000,
        snapshot_partitions=fields["snapshot_partitions"],
        at_risk=fields["at_risk"],
        warning=fields.get("warning"),
        **select_lag_fields(fields),
    )


def decode_consumer_info(fields: Json) -> ConsumerInfo:
    shards = [ShardStatus(shard["shard"], shard.get("owner"), **select_lag_fields(shard)) for shard in fields["shards"]]
    return ConsumerInfo(fields["snapshot_complete"], shards)
