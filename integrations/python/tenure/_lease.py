"""An explicit lease, and the locks that are acquired under it."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial

from ._clock import read_clock
from ._lock import GrantHold, Hold, Lock
from ._model import Json, TenureError, create_unknown_outcome, to_milliseconds
from ._transport import RETRY_WINDOW, Transport, build_path

# Paces a wait whose lease already holds or waits for the lock, which is refused at once.
REFUSAL_DELAY = 0.1


class Lease(GrantHold):
    """A lease of one partition. The keys and locks that are attached to it end with it."""

    def __init__(
        self,
        transport: Transport,
        grant: Json,
        first_send_time: float,
        ttl: float,
        on_lost: Callable[[], object] | None,
    ) -> None:
        self.id: str = grant["lease"]
        self._path = build_path("leases", self.id)
        self._locks: set[LeasedLock] = set()
        description, renewal_path = f"lease {self.id}", f"{self._path}/renew"
        super().__init__(
            transport, grant, first_send_time, ttl, on_lost, description=description, renewal_path=renewal_path
        )

    def _send_release(self) -> None:
        try:
            self._transport.call("DELETE", self._path)
        except TenureError as error:
            if error.code != "lease_not_found":
                raise

    def _build_fences(self) -> list[Json]:
        raise TypeError("a lease has no token; fence the write by a lock")

    def _stop_renewal(self, *, lost: bool) -> None:
        super()._stop_renewal(lost=lost)
        with self._state.get().mutex:
            locks = list(self._locks)
        for lock in locks:
            lock._stop_listener = None
            lock._stop_renewal(lost=self.lost.is_set())

    def _add_lock(self, lock: "LeasedLock") -> None:
        lock._stop_listener = partial(self._remove_lock, lock)
        state = self._state.get()
        with state.mutex:
            if state.stopping:
                raise create_unknown_outcome(TenureError("lease_not_found", f"lease {self.id} ended before the grant"))
            self._locks.add(lock)

    def _remove_lock(self, lock: "LeasedLock") -> None:
        with self._state.get().mutex:
            self._locks.discard(lock)
        if lock.lost.is_set():
            self._stop_renewal(lost=True)

    @contextmanager
    def _abandon_on_interrupt(self) -> Iterator[None]:
        """A signal handler's exception may leave a grant without a holder, which only the end of the lease frees."""
        try:
            yield
        except TenureError:
            raise
        except BaseException:
            self._stop_renewal(lost=True)
            raise

    def _request_grant(self, path: str, parameters: Json, wait: float) -> Json:
        """Gives the lease up if it may hold the lock after a failure, because only its end would free that grant."""
        wait_deadline = read_clock() + wait
        wait_id = None
        while True:
            if not self.is_held():
                raise TenureError("lease_not_found", f"lease {self.id} has ended")
            remaining_wait = max(0, wait_deadline - read_clock())
            request_wait = min(remaining_wait, self._ttl / 2, RETRY_WINDOW / 2)
            body = parameters | {"lease": self.id, "wait_ms": to_milliseconds(request_wait), "wait_id": wait_id}
            body["keep_queued"] = request_wait < remaining_wait
            try:
                return self._transport.call("POST", path, body, wait=request_wait)
            except TenureError as error:
                if error.code not in ("lock_held", "stale_token"):
                    if error.code == "outcome_unknown" or (wait_id and error.code != "lease_not_found"):
                        self._stop_renewal(lost=True)
                        raise create_unknown_outcome(error) from None
                    raise
                wait_id = error.wait_id
                if not wait_id:
                    if read_clock() >= wait_deadline:
                        raise TenureError("lock_held", error.message) from None
                    self._state.get().stopped.wait(REFUSAL_DELAY)


class LeasedLock(Lock):
    """A grant with the deadline and the renewal of its lease."""

    def __init__(self, lease: Lease, grant: Json, on_lost: Callable[[], object] | None) -> None:
        self.name, self.token, self.lease = grant["lock"], grant["token"], lease.id
        self._lease = lease
        self._stop_listener = None
        Hold.__init__(self, lease._transport, lease._ttl, on_lost, f"lock {self.name!r} with token {self.token}")

    def _get_deadline(self) -> float:
        return self._lease._deadline

    def release(self) -> None:
        with self._lease._abandon_on_interrupt():
            super().release()

    def _send_release(self) -> None:
        try:
            super()._send_release()
        except TenureError as error:
            if error.code != "stale_token":
                self._lease._stop_renewal(lost=True)  # Only the end of the lease would free the grant.
            raise


def get_lease_id(lease: Lease | str | None) -> str | None:
    return lease.id if isinstance(lease, Lease) else lease
