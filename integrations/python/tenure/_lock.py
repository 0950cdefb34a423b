"""A held lock, lock set or lock group: its renewal and the holder's deadline."""

import threading
from abc import ABC, abstractmethod
from collections.abc import Callable
from dataclasses import dataclass
from typing import Self

from ._clock import MAX_WAIT_SECONDS, read_clock
from ._model import Json, TenureError, omit_none
from ._process import ProcessLocal
from ._transport import ATTEMPT_TIMEOUT, Transport, add_query, build_path

CALLBACK_THREAD_NAME = "tenure-on-lost"


def compute_deadline(first_send_time: float, response: Json) -> float:
    """The server has subtracted 12% from `valid_for_ms` for a slewed clock."""
    return first_send_time + float(response["valid_for_ms"]) / 1000


class HoldState:
    """A hold as one process sees it."""

    def __init__(self, *, lost: bool) -> None:
        self.mutex = threading.RLock()  # A signal handler may release the lock.
        self.stopping = False
        self.stopped = threading.Event()
        self.lost = threading.Event()
        self.callback_thread: threading.Thread | None = None
        if lost:
            self.stopping = True
            self.stopped.set()
            self.lost.set()


class Hold(ABC):
    """A lock, lock set, lock group or lease that is renewed in the background. Leaving its `with` block releases it.

    It belongs to the process that acquired it. In a forked child it is lost, and `on_lost` does not run.
    """

    def __init__(
        self, transport: Transport, ttl: float, on_lost: Callable[[], object] | None, description: str
    ) -> None:
        self._description = description
        self._transport = transport
        self._ttl = ttl
        self._on_lost = on_lost
        self._state = ProcessLocal(HoldState(lost=False), lambda: HoldState(lost=True))
        self._released = False

    def _start_threads(self) -> None:
        try:
            threading.Thread(target=self._renew_until_stopped, name="tenure-renewal", daemon=True).start()
            # This has its own thread, so that a blocked renewal cannot delay the notification.
            threading.Thread(target=self._enforce_deadline, name="tenure-deadline", daemon=True).start()
        except KeyError as error:
            # The cleanup in Thread.start replaces a signal handler's exception if the thread already runs.
            raise (error.__context__ or error) from None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.release()

    @property
    def lost(self) -> threading.Event:
        """Is set at the holder's deadline, which precedes any other grant.

        It is set earlier if a renewal is refused or the client is closed. A release does not set it.
        """
        return self._state.get().lost

    def get_time_left(self) -> float:
        """Returns the seconds until the holder's deadline, or 0 after a loss or release."""
        state = self._state.get()
        with state.mutex:
            time_left = 0 if state.stopping else self._get_deadline() - read_clock()
        if time_left > 0:
            return time_left
        # The caller may end the program before the deadline thread runs.
        self._stop_renewal(lost=True)
        return 0

    def is_held(self) -> bool:
        """Reads the clock, so it is correct immediately after a pause. Once false, it stays false."""
        return self.get_time_left() > 0

    def release(self) -> None:
        """Stops the renewal and releases the grant. It does nothing after a loss or release."""
        self._stop_renewal(lost=False)
        if self._released or self.lost.is_set():
            return
        try:
            self._send_release()
        except TenureError as error:
            if error.code != "stale_token":
                raise
        self._released = True

    @abstractmethod
    def _get_deadline(self) -> float: ...

    @abstractmethod
    def _renew_leases(self, timeout: float) -> None: ...

    @abstractmethod
    def _send_release(self) -> None: ...

    @abstractmethod
    def _build_fences(self) -> list[Json]: ...

    def _check_held(self) -> None:
        if not self.is_held():
            raise TenureError("stale_token", f"{self._description} is no longer held")

    def _stop_renewal(self, *, lost: bool) -> None:
        state = self._state.get()
        with state.mutex:
            if state.stopping:
                return
            state.stopping = True
            state.stopped.set()
            if not lost and read_clock() < self._get_deadline():
                return
            # The interpreter waits for this thread at exit. It starts first, because `lost` may end the program.
            callback_pending = self._on_lost is not None and not self._start_callback_thread(state)
            state.lost.set()
        if callback_pending:
            self._run_callback()

    def _start_callback_thread(self, state: HoldState) -> bool:
        """Returns False if the interpreter is exiting or has reached its limit of threads."""
        thread = threading.Thread(target=self._run_callback, name=CALLBACK_THREAD_NAME, daemon=False)
        try:
            thread.start()
        except RuntimeError:
            return False
        state.callback_thread = thread
        return True

    def _run_callback(self) -> None:
        self.lost.wait()
        if self._on_lost:
            self._on_lost()

    def _wait_for_callback(self, timeout: float) -> None:
        thread = self._state.get().callback_thread
        if thread and threading.current_thread().name != CALLBACK_THREAD_NAME:
            thread.join(timeout)

    def _send_renewal(self, path: str, body: Json, timeout: float | None) -> Json:
        attempt_timeout = min(self._ttl / 5, ATTEMPT_TIMEOUT)
        return self._transport.call(
            "POST", path, body, repeatable=True, timeout=timeout, attempt_timeout=attempt_timeout
        )

    def _wait_for_renewal(self) -> bool:
        """Returns False if the renewal has stopped."""
        return not self._state.get().stopped.wait(max(self._get_renewal_delay(), self._ttl / 50))

    def _get_renewal_delay(self) -> float:
        # A deadline is 0.88 periods after its request, so this renews about every quarter period.
        return self.get_time_left() - self._ttl * 0.63

    def _renew_until_stopped(self) -> None:
        while self._wait_for_renewal() and (time_left := self.get_time_left()) > 0:
            try:
                self._renew_leases(time_left)
            except TenureError as error:
                if error.code == "lease_not_found":
                    self._stop_renewal(lost=True)

    def _enforce_deadline(self) -> None:
        while (time_left := self.get_time_left()) > 0:
            self._state.get().stopped.wait(min(time_left, MAX_WAIT_SECONDS))


class GrantHold(Hold):
    """A hold with the leases of one response."""

    def __init__(
        self,
        transport: Transport,
        grant: Json,
        first_send_time: float,
        ttl: float,
        on_lost: Callable[[], object] | None,
        *,
        description: str,
        renewal_path: str,
    ) -> None:
        super().__init__(transport, ttl, on_lost, description)
        self._renewal_path = renewal_path
        self._leases: list[str] = [lock["lease"] for lock in grant.get("locks", [grant])]
        self._deadline = compute_deadline(first_send_time, grant)
        self._stop_listener: Callable[[], None] | None = None
        if grant["valid_for_ms"] == 0:
            error = TenureError("stale_token", f"the grant of {description} had no time left in its response")
            error.lease = grant.get("lease")  # A server that was too late to renew the grant leaves it held.
            raise error
        # A wait or a retry can consume the period before the holder has started.
        while self._deadline - read_clock() < ttl / 2:
            self._deadline = self._renew_lease(None)

    def _get_deadline(self) -> float:
        return self._deadline

    def _renew_lease(self, timeout: float | None) -> float:
        first_send_time = read_clock()
        return compute_deadline(first_send_time, self._send_renewal(self._renewal_path, {}, timeout))

    def _renew_leases(self, timeout: float) -> None:
        self._extend_deadline(self._renew_lease(timeout))

    def _extend_deadline(self, deadline: float) -> None:
        with self._state.get().mutex:
            if read_clock() < self._deadline:
                self._deadline = max(self._deadline, deadline)

    def _stop_renewal(self, *, lost: bool) -> None:
        super()._stop_renewal(lost=lost)
        if self._stop_listener:
            self._stop_listener()


class Lock(GrantHold):
    """One grant of a lock."""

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
        description = f"lock {self.name!r} with token {self.token}"
        renewal_path = f"/v1/leases/{self.lease}/renew"
        super().__init__(
            transport, grant, first_send_time, ttl, on_lost, description=description, renewal_path=renewal_path
        )

    def _send_release(self) -> None:
        self._transport.call("DELETE", add_query(build_path("locks", self.name), {"token": self.token}))

    def _build_fence(self) -> Json:
        self._check_held()
        return {"lock": self.name, "token": self.token}

    def _build_fences(self) -> list[Json]:
        return [self._build_fence()]


@dataclass(frozen=True)
class LockMode:
    """How much of a lock a grant takes: a shared hold, or `weight` of `permits`. The default is exclusive."""

    shared: bool = False
    permits: int | None = None
    weight: int | None = None

    def _encode(self) -> Json:
        return omit_none({"shared": self.shared or None, "permits": self.permits, "weight": self.weight})


class LockSet(GrantHold):
    """The grants of several locks as one hold. `tokens` has the token of each, in the order of the request."""

    def __init__(
        self,
        transport: Transport,
        grant: Json,
        first_send_time: float,
        ttl: float,
        on_lost: Callable[[], object] | None,
        release_secret: str,
    ) -> None:
        self.tokens: dict[str, int] = {lock["lock"]: lock["token"] for lock in grant["locks"]}
        self._path = build_path("lock-sets", grant["set"])
        self._release_secret = release_secret
        description = f"the set of {len(self.tokens)} locks with {next(iter(self.tokens))!r}"
        renewal_path = f"{self._path}/renew"
        super().__init__(
            transport, grant, first_send_time, ttl, on_lost, description=description, renewal_path=renewal_path
        )

    def _send_release(self) -> None:
        self._transport.call("DELETE", self._path, repeatable=True, release_secret=self._release_secret)

    def _build_fences(self) -> list[Json]:
        self._check_held()
        return [{"lock": name, "token": token} for name, token in self.tokens.items()]
