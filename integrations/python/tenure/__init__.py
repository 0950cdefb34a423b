"""HTTP client for Tenure. All durations are in seconds."""

from ._client import Client, Job
from ._consumer import ConsumerOptions, Shard, ShardBatch
from ._feed import FeedOptions
from ._lease import Lease
from ._lock import Hold, Lock, LockMode, LockSet
from ._lock_group import LockGroup
from ._model import Batch, Change, Commit, Entry, TenureError
from ._status import ConsumerInfo, ConsumerStatus, Grant, Leader, LeaseInfo, LockInfo, ShardStatus, Waiter
from ._transaction import Transaction

__all__ = [
    "Batch",
    "Change",
    "Client",
    "Commit",
    "ConsumerInfo",
    "ConsumerOptions",
    "ConsumerStatus",
    "Entry",
    "FeedOptions",
    "Grant",
    "Hold",
    "Job",
    "Leader",
    "Lease",
    "LeaseInfo",
    "Lock",
    "LockGroup",
    "LockInfo",
    "LockMode",
    "LockSet",
    "Shard",
    "ShardBatch",
    "ShardStatus",
    "TenureError",
    "Transaction",
    "Waiter",
]
