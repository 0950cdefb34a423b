"""A held lock: its renewal and the holder's deadline."""

import threading
from collections.abc import Callable
from typing import Self

from ._clock import MAX_WAIT_SECONDS, read_clock
from ._model import Json, TenureError
from ._transport import ATTEMPT_TIMEOUT, Transport, add_query, build_path


def compute_deadline(first_send_time: float, response: Json) -> float:
    """The server has subtracted 12% from `valid_for_ms` for a slewed clock."""
    return first_send_time + float(response["valid_for_ms"]) / 1000


class Lock:
    """A grant that is renewed in the background. Leaving its `with` block releases it.

    The event `lost` is set at the holder's deadline, which precedes any other grant, or earlier if
    a renewal is refused or the client is closed. A release does not set it.
    """

    def __init__(
        self,
        transport: Transport,
        grant: Json,
        first_send_time: float,
        ttl: float,
        on_lost: Callable[[], object] | None,
    ) -> None:
        self.name: str = grant["lock"]
        self.token: int = grant["token"]
        self.lease: str = grant["lease"]
        self.lost = threading.Event()
        self._transport = transport
        self._ttl = ttl
        self._on_lost = on_lost
        self._mutex = threading.Lock()
        self._stopped = threading.Event()
        self._released = False
        self._deadline = compute_deadline(first_send_time, grant)
        if grant["valid_for_ms"] == 0:
            raise TenureError("stale_token", f"the grant of lock {self.name!r} ended before its response")
        # A wait or a retry can consume the period before the holder has started.
        while self.get_time_left() < ttl / 2:
            self._deadline = self._renew_lease(None)
        threading.Thread(target=self._renew_until_stopped, name="tenure-renewal", daemon=True).start()
        # This has its own thread, so that a blocked renewal cannot delay the notification.
        threading.Thread(target=self._enforce_deadline, name="tenure-deadline", daemon=True).start()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.release()

    def get_time_left(self) -> float:
        """Returns the seconds until the holder's deadline, or 0 after a loss or release."""
        with self._mutex:
            return 0 if self._stopped.is_set() else max(0, self._deadline - read_clock())

    def is_held(self) -> bool:
        """Reads the clock, so it is correct immediately after a pause. Once false, it stays false."""
        return self.get_time_left() > 0

    def release(self) -> None:
        """Stops the renewal and releases the grant. It does nothing after a loss or release."""
        self._stop_renewal(lost=False)
        if self._released or self.lost.is_set():
            return
        try:
            self._transport.call("DELETE", add_query(build_path("locks", self.name), {"token": self.token}))
        except TenureError as error:
            if error.code != "stale_token":
                raise
        self._released = True

    def _build_fence(self) -> Json:
        if not self.is_held():
            raise TenureError("stale_token", f"lock {self.name!r} with token {self.token} is no longer held")
        return {"lock": self.name, "token": self.token}

    def _stop_renewal(self, *, lost: bool) -> None:
        with self._mutex:
            if not self._stopped.is_set() and (lost or read_clock() >= self._deadline):
                self.lost.set()
            self._stopped.set()

    def _renew_lease(self, timeout: float | None) -> float:
        first_send_time = read_clock()
        response = self._transport.call(
            "POST",
            f"/v1/leases/{self.lease}/renew",
            {},
            repeatable=True,
            timeout=timeout,
            attempt_timeout=min(self._ttl / 5, ATTEMPT_TIMEOUT),
        )
        return compute_deadline(first_send_time, response)

    def _renew_until_stopped(self) -> None:
        # A deadline is 0.88 periods after its request, so this renews about every quarter period.
        while not self._stopped.wait(max(self.get_time_left() - self._ttl * 0.63, self._ttl / 50)):
            if (time_left := self.get_time_left()) == 0:
                return
            try:
                deadline = self._renew_lease(time_left)
            except TenureError as error:
                if error.code == "lease_not_found":
                    self._stop_renewal(lost=True)
                continue
            with self._mutex:
                if read_clock() < self._deadline:
                    self._deadline = max(self._deadline, deadline)

    def _enforce_deadline(self) -> None:
        while (time_left := self.get_time_left()) > 0:
            self._stopped.wait(min(time_left, MAX_WAIT_SECONDS))
        self._stop_renewal(lost=True)
        if self.lost.is_set() and self._on_lost:
            self._on_lost()
