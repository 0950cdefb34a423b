"""One deadline, one loss callback and one renewal for the locks of a worker."""

from collections.abc import Callable
from functools import partial

from ._clock import read_clock
from ._lock import GrantHold, Hold, compute_deadline
from ._model import Json, TenureError, create_unknown_outcome
from ._transport import Transport

# The server's limit for one request.
MAX_RENEWED_LEASES = 4096


class LockGroup(Hold):
    """The locks, lock sets and claims that were acquired with it as their `group`, until they are released.

    Its deadline is the earliest of theirs, and the loss of any is the loss of all. Its release releases them.
    """

    def __init__(self, transport: Transport, ttl: float, on_lost: Callable[[], object] | None) -> None:
        if not 1 <= ttl <= 3600:
            raise ValueError(f"ttl must be from 1 to 3600, but is {ttl}")
        super().__init__(transport, ttl, on_lost, "the lock group")
        self._members: dict[GrantHold, None] = {}

    def _check_usable(self, transport: Transport, ttl: float | None) -> float:
        """Returns the period of a new member."""
        if transport is not self._transport:
            raise ValueError("the lock group was not created by this client")
        if ttl not in (None, self._ttl):
            raise ValueError(f"ttl is {ttl}, but that of the lock group is {self._ttl}")
        if not self.is_held():
            raise TenureError("lease_not_found", "the lock group has ended")
        return self._ttl

    def _add_member(self, member: GrantHold) -> None:
        member._stop_listener = partial(self._remove_member, member)
        state = self._state.get()
        with state.mutex:
            if not state.stopping:
                self._members[member] = None
                return
        member._send_release()
        raise create_unknown_outcome(TenureError("lease_not_found", "the lock group ended during the acquisition"))

    def _remove_member(self, member: GrantHold) -> None:
        if member.lost.is_set():
            self._stop_renewal(lost=True)
        state = self._state.get()
        with state.mutex:
            if not state.stopping:
                self._members.pop(member, None)

    def _list_members(self) -> list[GrantHold]:
        with self._state.get().mutex:
            return list(self._members)

    def _get_deadline(self) -> float:
        deadlines = [member._deadline for member in self._list_members()]
        return min(deadlines, default=read_clock() + self._ttl * 0.88)

    def _stop_renewal(self, *, lost: bool) -> None:
        super()._stop_renewal(lost=lost)
        for member in self._list_members():
            member._stop_listener = None
            member._stop_renewal(lost=self.lost.is_set())

    def _wait_for_renewal(self) -> bool:
        """Polls, because a new member may be due before the others."""
        while not self._state.get().stopped.wait(self._ttl / 50):
            if self._get_renewal_delay() <= 0:
                return True
        return False

    def _renew_leases(self, timeout: float) -> None:
        members = self._list_members()
        leases = [lease for member in members for lease in member._leases]
        deadlines: dict[str, float] = {}
        for start in range(0, len(leases), MAX_RENEWED_LEASES):
            first_send_time = read_clock()
            body = {"leases": leases[start : start + MAX_RENEWED_LEASES]}
            for renewal in self._send_renewal("/v1/lease-renewals", body, timeout)["renewed"]:
                deadlines[renewal["lease"]] = compute_deadline(first_send_time, renewal)
        for member in members:
            if all(lease in deadlines for lease in member._leases):
                member._extend_deadline(min(deadlines[lease] for lease in member._leases))
            else:
                member._stop_renewal(lost=True)  # This does nothing to a member that was released meanwhile.

    def _send_release(self) -> None:
        """Ends at the first failure, because each further member could take another timeout. The rest expire."""
        for member in self._list_members():
            member.release()

    def _build_fences(self) -> list[Json]:
        raise TypeError("a lock group has no token; fence the write by one of its locks")
