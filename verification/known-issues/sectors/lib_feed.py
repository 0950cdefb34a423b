"""Writes marked values, and reads and checks the feed."""
import random
from lib_faults import *

MARKER = re.compile(rb"MK([0-9a-f]{24})")


def read_changes(node: Server, query: str) -> tuple[list[dict], str | None, str | None]:
    """Returns the changes, the last cursor and an error."""
    connection, changes, cursor, event = node.create_connection(40), [], None, ""
    try:
        connection.request("GET", "/v1/feed?until_caught_up=true&" + query)
        response = connection.getresponse()
        if response.status != 200:
            return changes, cursor, response.read().decode()
        for line in response:
            if line.startswith(b"event: "):
                event = line[7:].strip().decode()
                if event == "end":
                    return changes, cursor, None
            elif line.startswith(b"id: "):
                cursor = line[4:].strip().decode()
            elif line.startswith(b"data: "):
                if event == "failure":
                    return changes, cursor, line.decode()
                for change in json.loads(line[6:]).get("changes", []):
                    change["value"] = binascii.crc32(change.get("value", "").encode())
                    changes.append(change)
        return changes, cursor, "truncated stream"
    except (OSError, http.client.HTTPException) as error:
        return changes, cursor, repr(error)
    finally:
        connection.close()


def group_changes(changes: list[dict]) -> dict[int, list[tuple]]:
    groups: dict[int, list[tuple]] = {}
    for change in changes:
        groups.setdefault(change["partition"], []).append((change["index"], change["key"], change["value"]))
    return groups
