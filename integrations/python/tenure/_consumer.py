"""An instance of a named consumer. The server runs it, and this module acknowledges its events."""

from collections import Counter
from collections.abc import Callable, Generator, Sequence
from contextlib import closing
from dataclasses import dataclass, field

from ._clock import read_clock
from ._feed import FeedOptions, encode_feed_options
from ._model import Change, Json, TenureError, decode_changes, omit_none, to_milliseconds
from ._transport import Transport, build_path

DEFAULT_PROCESSING_TIMEOUT_MS = 60_000
MAX_PROCESSING_TIMEOUT = 86_400
# The server starts a consumer with batches of this size, and adapts them itself.
FIRST_BATCH_CHANGES = 30


class ConsumerOptions(FeedOptions, total=False):
    """The keyword arguments of an instance. `start` and `cursor` apply only to a new consumer."""

    label: str
    """What operators see."""
    ttl: float
    """How long the instance keeps its shards after its server has died: 10 by default."""
    processing_timeout: float
    """How long a batch may take: 60 by default."""
    max_batch_changes: int
    """500 by default. One transaction may exceed it."""


@dataclass(frozen=True)
class Shard:
    """Some of a consumer's partitions, with the fencing token of their assignment to this instance."""

    index: int
    token: int


@dataclass
class ShardBatch:
    """Changes, possibly none, and the `cursors` to store in the same transaction."""

    changes: list[Change]
    cursors: dict[Shard, str]
    _acknowledged: bool = field(default=False, repr=False)

    def acknowledge(self) -> None:
        """Declares that the transaction has committed. Otherwise the instance continues from the stored cursors."""
        self._acknowledged = True


class ConsumerInstance:
    """With `on_assigned`, the application stores the cursors, and acknowledges each batch explicitly."""

    def __init__(
        self,
        transport: Transport,
        name: str,
        options: ConsumerOptions,
        on_assigned: Callable[[Shard], str | None] | None = None,
        on_revoked: Callable[[Shard], object] | None = None,
    ) -> None:
        self._transport = transport
        self._path = build_path("consumers", name)
        self._on_assigned = on_assigned
        self._on_revoked = on_revoked
        self._shards: list[Shard] = []
        self._max_batch_changes = options.get("max_batch_changes")
        self._parameters = encode_feed_options(options, ConsumerOptions.__annotations__) | omit_none(
            {
                "label": options.get("label"),
                "ttl_ms": to_milliseconds(options.get("ttl")),
                "processing_timeout_ms": to_milliseconds(options.get("processing_timeout")),
                "max_batch_changes": self._max_batch_changes,
                "application_cursors": True if on_assigned else None,
            }
        )

    def consume_batches(self) -> Generator[ShardBatch | None, None, None]:
        """Yields None for a heartbeat. The server has stored a new consumer's start before its first one."""
        finished = False
        while not finished:
            try:
                finished = yield from self._consume_stream()
            finally:
                self._revoke_shards(self._shards)

    def _consume_stream(self) -> Generator[ShardBatch | None, None, bool]:
        """Returns whether the consumer has caught up. Otherwise the instance must join again."""
        with closing(self._transport.stream("POST", f"{self._path}/feed", self._parameters)) as events:
            for event in events:
                match event.type:
                    case "changes":
                        if not (yield from self._deliver_batch(event.fields)):
                            return False
                    case "assigned" if self._on_assigned:
                        shard = decode_shard(event.fields)
                        cursor = self._on_assigned(shard)
                        self._shards.append(shard)
                        if not self._send_acknowledgement(event.fields, cursor or None):
                            return False
                    case "revoked":
                        self._revoke_shards([decode_shard(event.fields)])
                    case "disconnection":
                        self._revoke_shards(self._shards)
                    case "heartbeat":
                        yield None
        return True

    def _deliver_batch(self, fields: Json) -> Generator[ShardBatch, None, bool]:
        """Returns whether the stream continues."""
        cursors = {decode_shard(element): element["cursor"] for element in fields.get("cursors", ())}
        batch = ShardBatch(decode_changes(fields), cursors, _acknowledged=not self._on_assigned)
        start_time = read_clock()
        yield batch
        processing_time = read_clock() - start_time
        if not (batch._acknowledged and self._send_acknowledgement(fields)):
            self._parameters |= self._lower_batch_limit(fields["changes"], processing_time)
            return False
        raised_limit = self._raise_batch_limit(len(fields["changes"]), processing_time)
        self._parameters |= raised_limit
        return not raised_limit

    def _send_acknowledgement(self, fields: Json, cursor: str | None = None) -> bool:
        """Returns False if the instance has ended."""
        try:
            body = {"receipt": fields["receipt"], "cursor": cursor}
            self._transport.call("POST", f"{self._path}/acknowledge", body, repeatable=True)
        except TenureError as error:
            if error.code != "lease_not_found":
                raise
            return False
        return True

    def _revoke_shards(self, shards: list[Shard]) -> None:
        for shard in [shard for shard in self._shards if shard in shards]:
            self._shards.remove(shard)
            if self._on_revoked:
                self._on_revoked(shard)

    def _get_processing_timeout(self) -> float:
        return float(self._parameters.get("processing_timeout_ms", DEFAULT_PROCESSING_TIMEOUT_MS)) / 1000

    def _lower_batch_limit(self, changes: Sequence[Json], processing_time: float) -> Json:
        """Returns the parameters with which a batch ends in time, if the unacknowledged one was slow."""
        timeout = self._get_processing_timeout()
        if processing_time < timeout / 2:
            return {}
        change_time = processing_time / max(1, len(changes))
        # The server never splits the changes of one record, such as a transaction.
        record_sizes = Counter((change["partition"], change["index"]) for change in changes)
        record_time = change_time * max(record_sizes.values(), default=1)
        return {
            "max_batch_changes": max(1, int(timeout / 4 / change_time)),
            "processing_timeout_ms": to_milliseconds(min(max(timeout, 2 * record_time), MAX_PROCESSING_TIMEOUT)),
        }

    def _raise_batch_limit(self, change_count: int, processing_time: float) -> Json:
        """Returns a parameter with up to twice a lowered limit, if a full batch was fast enough for a larger one."""
        limit = self._parameters.get("max_batch_changes")
        if limit is None or limit == self._max_batch_changes or change_count < limit:
            return {}
        target_time = self._get_processing_timeout() / 4
        new_limit = int(change_count * target_time / max(processing_time, target_time / 2))
        if new_limit <= change_count:
            return {}
        restored = new_limit >= min(FIRST_BATCH_CHANGES, self._max_batch_changes or FIRST_BATCH_CHANGES)
        return {"max_batch_changes": self._max_batch_changes if restored else new_limit}


def decode_shard(fields: Json) -> Shard:
    return Shard(fields["shard"], fields["token"])
