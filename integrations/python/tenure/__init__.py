"""HTTP client for Tenure. All durations are in seconds."""

from ._client import Client, Job
from ._lock import Lock
from ._model import Batch, Change, Commit, Entry, TenureError
from ._transaction import Transaction

__all__ = ["Batch", "Change", "Client", "Commit", "Entry", "Job", "Lock", "TenureError", "Transaction"]
