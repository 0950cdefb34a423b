"""The requests that acquire a lock set. The server takes the locks."""

import secrets
from collections.abc import Callable

from ._clock import read_clock
from ._lock import LockSet
from ._model import Json, TenureError, check_wait, create_unknown_outcome, to_milliseconds
from ._transport import Transport

# The server's limit. A set keeps its queue positions only within one request.
MAX_REQUEST_WAIT = 3600
# These do not show whether the locks are available.
INTERRUPTED_CODES = {"outcome_unknown", "stale_token", "lease_not_found"}


def request_lock_set(
    transport: Transport,
    locks: list[Json],
    *,
    ttl: float,
    wait: float,
    timeout: float,
    holder: str | None,
    on_lost: Callable[[], object] | None,
) -> LockSet:
    """Repeats the request until `wait`, and after an unknown outcome for another `timeout`."""
    wait_deadline = read_clock() + check_wait(wait)
    while True:
        first_send_time = read_clock()
        request_wait = min(max(0, wait_deadline - first_send_time), MAX_REQUEST_WAIT)
        secret = secrets.token_hex(16)
        cancellation: Json = {"locks": locks, "unique_secret": secret}
        body = cancellation | {
            "ttl_ms": to_milliseconds(ttl),
            "wait_ms": to_milliseconds(request_wait),
            "holder": holder,
        }
        grant = None
        try:
            grant = transport.call("POST", "/v1/lock-sets", body, send_once=True, cancelable=True, wait=request_wait)
            return LockSet(transport, grant, first_send_time, ttl, on_lost, secret)
        except TenureError as error:
            if grant or error.code in INTERRUPTED_CODES:
                cancel_acquisition(transport, cancellation)
                if read_clock() >= wait_deadline + timeout:
                    raise create_unknown_outcome(error) from None
            elif error.code != "lock_held" or read_clock() >= wait_deadline:
                raise


def cancel_acquisition(transport: Transport, cancellation: Json) -> None:
    try:
        transport.call("POST", "/v1/lock-set-cancellations", cancellation, repeatable=True)
    except TenureError as error:
        raise create_unknown_outcome(error) from None
