"""HTTP client for Tenure. All durations are in seconds."""

from ._client import Client, Job
from ._lock import Hold, Lock, LockMode, LockSet
from ._lock_group import LockGroup
from ._model import Batch, Change, Commit, Entry, TenureError
from ._transaction import Transaction

__all__ = [
    "Batch",
    "Change",
    "Client",
    "Commit",
    "Entry",
    "Hold",
    "Job",
    "Lock",
    "LockGroup",
    "LockMode",
    "LockSet",
    "TenureError",
    "Transaction",
]
