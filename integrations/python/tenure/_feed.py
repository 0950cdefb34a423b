"""The batches of the feed and of watches."""

from collections.abc import Generator, Iterable, Sequence
from contextlib import closing
from typing import TypedDict, TypeVar, cast

from ._model import Batch, Json, decode_changes
from ._transport import Transport

T = TypeVar("T")


class FeedOptions(TypedDict, total=False):
    """The keyword arguments that select changes."""

    start: str
    """latest (the default), earliest, snapshot or an ISO 8601 time."""
    cursor: str | None
    """Overrides `start`."""
    prefix: str | None
    prefixes: Sequence[str]
    """Up to 64, instead of `prefix`."""
    kinds: Sequence[str]
    partitions: Iterable[int] | None
    snapshot_if_expired: bool
    """Where the cursor has expired, continues with a `history_gap` and a snapshot."""
    until_caught_up: bool


def encode_feed_options(options: FeedOptions, allowed_names: Iterable[str] = FeedOptions.__annotations__) -> Json:
    if unknown_names := options.keys() - allowed_names:
        raise TypeError(f"the keyword arguments {sorted(unknown_names)} are unknown; expected {list(allowed_names)}")
    for name in ("prefixes", "kinds", "partitions"):
        if isinstance(value := options.get(name), str):
            raise TypeError(f"{name} must be a sequence of {name}, but is the string {value!r}")
    prefixes, partitions = options.get("prefixes"), options.get("partitions")
    return {
        "from": options.get("start", "latest"),
        "cursor": options.get("cursor"),
        "prefix": options.get("prefix"),
        "prefixes": None if prefixes is None else list(prefixes),
        "kinds": ",".join(options.get("kinds", ())) or None,
        "partitions": None if partitions is None else ",".join(map(str, partitions)),
        "snapshot_if_expired": options.get("snapshot_if_expired"),
        "until_caught_up": options.get("until_caught_up", False),
    }


def read_batches(transport: Transport, method: str, path: str, parameters: Json) -> Generator[Batch | None, None, None]:
    with closing(transport.stream(method, path, parameters)) as events:
        for event in events:
            if event.type == "changes":
                yield Batch(decode_changes(event.fields), event.cursor, event.fields.get("snapshot_complete", False))
            elif event.type == "heartbeat" and parameters["cursor"]:
                yield None


def open_stream(events: Generator[T | None, None, None]) -> Generator[T, None, None]:
    """Blocks until the first of `events`, which shows that the stream's start is fixed, and returns the batches."""

    def generate_batches() -> Generator[T | None, None, None]:
        with closing(events):
            first_batch = next(events, None)
            yield None
            if first_batch:
                yield first_batch
            yield from filter(None, events)

    batches = generate_batches()
    next(batches)
    return cast(Generator[T, None, None], batches)
