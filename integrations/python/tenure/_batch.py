"""Divides a batch of any size into requests."""

from collections.abc import Iterable, Iterator, Mapping

from ._model import Entry, Json, TenureError, create_unknown_outcome, decode_entry, encode_base64
from ._transport import Transport

# The server's limit for one request.
MAX_REQUEST_KEYS = 1000
# A request ends after this many characters of Base64, so that its keys and its last value fit into the server's 4 MiB.
FULL_REQUEST_CHARACTERS = 1 << 20


def list_unique_keys(keys: Iterable[str]) -> list[str]:
    if isinstance(keys, str):
        raise TypeError(f"keys must be a collection of keys, but is the string {keys!r}")
    return list(dict.fromkeys(keys))


def read_keys(transport: Transport, keys: list[str]) -> dict[str, Entry]:
    entries: dict[str, Entry] = {}
    read_count = 0
    while read_count < len(keys):
        body = {"keys": keys[read_count : read_count + MAX_REQUEST_KEYS]}
        response = transport.call("POST", "/v1/batch-gets", body, repeatable=True)
        entries.update((fields["key"], decode_entry(fields)) for fields in response["keys"])
        read_count += response["read_count"]
    return entries


def put_values(transport: Transport, values: Mapping[str, bytes | str]) -> dict[str, int]:
    operations = [{"put": key, "value_base64": encode_base64(value)} for key, value in values.items()]
    versions = [version for response in write_operations(transport, operations) for version in response["versions"]]
    return {operation["put"]: version for operation, version in zip(operations, versions, strict=True)}


def delete_keys(transport: Transport, keys: list[str]) -> int:
    return sum(response["deleted"] for response in write_operations(transport, [{"delete": key} for key in keys]))


def write_operations(transport: Transport, operations: list[Json]) -> Iterator[Json]:
    """Yields the response of each request."""
    start_index = character_count = 0
    for end_index, operation in enumerate(operations, 1):
        character_count += len(operation.get("value_base64", ""))
        is_full = end_index - start_index == MAX_REQUEST_KEYS or character_count >= FULL_REQUEST_CHARACTERS
        if is_full or end_index == len(operations):
            try:
                yield transport.call("POST", "/v1/batch-writes", {"operations": operations[start_index:end_index]})
            except TenureError as error:
                raise (create_unknown_outcome(error) if start_index else error) from None
            start_index, character_count = end_index, 0
