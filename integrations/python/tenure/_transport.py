"""Connection pooling, idempotent retries, endpoint failover and event streams."""

import json
import math
import os
import random
import secrets
import socket
import ssl
import threading
from collections.abc import Generator, Iterator, Sequence
from contextlib import closing, contextmanager, suppress
from http.client import HTTPConnection, HTTPException, HTTPResponse, HTTPSConnection
from typing import NamedTuple
from urllib.parse import SplitResult, quote, urlencode, urlsplit

from ._clock import read_clock, read_wall_milliseconds
from ._model import Json, TenureError, create_unknown_outcome, decode_error, omit_none
from ._process import ProcessLocal

# Servers deduplicate the attempts that are sent within this time of the first.
RETRY_WINDOW = 60.0
ATTEMPT_TIMEOUT = 5.0
STREAM_IDLE_TIMEOUT = 15.0
MAX_IDLE_CONNECTIONS = 32
# A retry allows for an upload at this rate, because socket buffers hide its progress.
MIN_UPLOAD_BYTES_PER_SECOND = 50_000
# With it, servers refuse an attempt that arrives after they have forgotten its idempotency key.
FIRST_ATTEMPT_HEADER = "Tenure-First-Attempt-Ms"
# The body is a value, and the headers have its version and TTL. Other responses are JSON.
RAW_ENTRY_TYPE = "application/vnd.tenure.entry"
AMBIGUOUS_CODES = {"outcome_unknown", "internal"}
RETRYABLE_CODES = AMBIGUOUS_CODES | {"unavailable", "overloaded"}
# A server records these results, so they also describe a call's earlier attempts.
RECORDED_CODES = {"not_found", "lease_not_found", "condition_failed", "lock_held", "stale_token"}
# Any other combination of status and code comes from a proxy, which may have forwarded the request.
CODES_BY_STATUS = {
    400: {"invalid_argument", "wrong_cluster"},
    401: {"not_authenticated"},
    403: {"not_authorized", "cross_origin"},
    404: {"not_found", "lease_not_found", "unknown_path"},
    405: {"method_not_allowed"},
    409: {"condition_failed", "lock_held", "stale_token"},
    410: {"cursor_expired"},
    413: {"body_too_large"},
    415: {"unsupported_media_type"},
    422: {"idempotency_key_reused"},
    429: {"overloaded"},
    431: {"headers_too_large"},
    500: {"internal"},
    503: {"unavailable"},
    504: {"outcome_unknown"},
    507: {"disk_full"},
}


class Event(NamedTuple):
    """A server's event, a "heartbeat", or a "disconnection" after which the stream resumes."""

    type: str
    fields: Json
    cursor: str = ""


def build_path(collection: str, name: str) -> str:
    return f"/v1/{collection}/{quote(name, safe='')}"


def add_query(path: str, parameters: Json) -> str:
    query = urlencode(omit_none(parameters), quote_via=quote)
    return f"{path}?{query}" if query else path


def encode_body(body: Json | bytes | None) -> bytes | None:
    return json.dumps(omit_none(body)).encode() if isinstance(body, dict) else body


def read_json(response: HTTPResponse) -> Json:
    """Returns the body of a response with status 200, and raises the error of any other."""
    content = response.read()
    try:
        if response.status == 200 and response.getheader("Content-Type") == RAW_ENTRY_TYPE:
            time_left_ms = int(response.headers["Tenure-Time-Left-Ms"]) or None
            version = int(response.headers["Tenure-Version"])
            return omit_none({"value": content, "version": version, "time_left_ms": time_left_ms})
        fields: Json = json.loads(content)
        if response.status == 200:
            return fields
        if fields["error"] in CODES_BY_STATUS[response.status]:
            raise decode_error(fields)
    except (ValueError, KeyError, TypeError):
        pass
    raise HTTPException(f"unexpected response with status {response.status}: {content[:200]!r}")


def read_events(response: HTTPResponse) -> Iterator[dict[str, str]]:
    """Yields the fields of each complete server-sent event. A comment yields no fields."""
    fields: dict[str, str] = {}
    while (line := response.readline()).endswith(b"\n"):
        name, separator, value = line.decode().rstrip("\r\n").partition(":")
        if name:
            fields[name] = value.removeprefix(" ")
        elif separator:
            yield {}
        else:
            yield fields
            fields = {}
    raise HTTPException("the server closed the stream")


def open_socket(host_and_port: tuple[str, int], address_offset: int, timeout: float) -> socket.socket:
    """Tries the host's addresses from `address_offset` on, because that of a paused server accepts connections."""
    hosts = [str(entry[4][0]) for entry in socket.getaddrinfo(*host_and_port, type=socket.SOCK_STREAM)]
    first_index = address_offset % len(hosts)
    *earlier_hosts, last_host = hosts[first_index:] + hosts[:first_index]
    for host in earlier_hosts:
        with suppress(OSError):
            return socket.create_connection((host, host_and_port[1]), timeout)
    return socket.create_connection((last_host, host_and_port[1]), timeout)


def shut_down_socket(connected_socket: socket.socket | None) -> None:
    """Ends the connection, which a close does not while a forked child has a copy of its descriptor."""
    if connected_socket:
        with suppress(OSError):
            connected_socket.shutdown(socket.SHUT_RDWR)


def abort_connection(connection: HTTPConnection) -> None:
    shut_down_socket(connection.sock)
    connection.close()


@contextmanager
def shut_down_at_exit(connected_socket: socket.socket) -> Iterator[None]:
    """A forked child leaves the block without ending its parent's connection."""
    process_id = os.getpid()
    try:
        yield
    finally:
        if os.getpid() == process_id:
            shut_down_socket(connected_socket)


class Session:
    """The connections and the release secret of one client in one process."""

    def __init__(self) -> None:
        self.mutex = threading.RLock()  # A signal handler may call the client.
        self.idle_connections: list[HTTPConnection] = []
        self.release_secret = secrets.token_hex(16)
        self.backoff_canceled = threading.Event()

    def close_idle_connections(self) -> None:
        while self.idle_connections:
            self.idle_connections.pop().close()


class Transport:
    def __init__(
        self, endpoints: Sequence[str], access_token: str | None, ssl_context: ssl.SSLContext | None, timeout: float
    ) -> None:
        if not 0 < timeout <= RETRY_WINDOW:
            raise ValueError(f"timeout must be above 0 and at most {RETRY_WINDOW} seconds, but is {timeout}")
        if not endpoints:
            raise ValueError("endpoints is empty")
        self._urls = [urlsplit(endpoint.strip()) for endpoint in endpoints]
        for url in self._urls:
            if url.scheme not in ("http", "https") or not url.hostname or url.port == 0 or url.path.strip("/"):
                raise ValueError(f"endpoint {url.geturl()!r} must have the form http[s]://HOST:PORT")
            if url.scheme == "http" and (access_token or ssl_context):
                raise ValueError(f"endpoint {url.geturl()!r} must use https with access_token or ssl_context")
        self._headers = {"Content-Type": "application/json"}
        if access_token:
            self._headers["Authorization"] = f"Bearer {access_token.strip()}"
        self._ssl_context = ssl_context
        self._timeout = timeout
        self._session = ProcessLocal(Session(), Session)
        # Where calls start. Each pass through the URLs starts at the next address of their names.
        self._endpoint_index = 0
        self._server_clock_offset_ms = 0
        self._closed = False

    def close(self) -> None:
        session = self._session.get()
        with session.mutex:
            self._closed = True
            session.backoff_canceled.set()
            session.close_idle_connections()

    def call(
        self,
        method: str,
        target: str,
        body: Json | bytes | None = None,
        *,
        repeatable: bool = False,
        send_once: bool = False,
        cancelable: bool = False,
        release_secret: str | None = None,
        wait: float = 0,
        timeout: float | None = None,
        attempt_timeout: float = ATTEMPT_TIMEOUT,
    ) -> Json:
        """Retries a request until `timeout` plus `wait`, under one idempotency key unless it is `repeatable`.

        With `send_once`, servers cannot deduplicate it, so an attempt that may still take effect is the last.
        If it is also `cancelable`, the caller recovers from an unknown outcome, so that need not be avoided.
        """
        headers = self._headers | {"Tenure-Release-Secret": release_secret or self._session.get().release_secret}
        headers["Accept"] = f"{RAW_ENTRY_TYPE}, application/json"
        avoids_ambiguity = send_once and not cancelable
        if not repeatable and not send_once:
            headers["Idempotency-Key"] = secrets.token_hex(16)
            headers[FIRST_ATTEMPT_HEADER] = str(read_wall_milliseconds() + self._server_clock_offset_ms)
        deadline = read_clock() + min((timeout or self._timeout) + wait, math.inf if cancelable else RETRY_WINDOW)
        content = encode_body(body)
        ambiguous = False
        failure_count = 0
        error = TenureError("unavailable", "the timeout expired before the first attempt")
        index = self._endpoint_index
        while (time_left := deadline - read_clock()) > 0:
            # A request on an idle connection that the server has closed would have an unknown outcome.
            connection = self._take_connection(index, reuse=not avoids_ambiguity)
            connected = answered = False
            try:
                self._connect(index, connection, min(time_left, attempt_timeout))
                time_left = deadline - read_clock()
                if time_left <= 0:
                    raise TimeoutError("the timeout expired while connecting")
                connected = True
                upload_time = len(content or b"") / MIN_UPLOAD_BYTES_PER_SECOND if failure_count else 0
                response_timeout = time_left if avoids_ambiguity else attempt_timeout + wait + upload_time
                connection.sock.settimeout(min(time_left, response_timeout))
                with self._send_request(connection, method, target, content, headers) as response:
                    fields = read_json(response)
            except (OSError, HTTPException) as cause:
                # An attempt that the call's timeout ended does not show why the others failed.
                previous = f"; previous error: {error}" if failure_count and read_clock() >= deadline else ""
                error = TenureError("unavailable", f"{self._get_url(index).netloc}: {cause!r}{previous}")
                ambiguous |= connected
            except TenureError as cause:
                error, answered = cause, True
                ambiguous |= error.code in AMBIGUOUS_CODES
                if error.server_time_ms is not None:
                    self._server_clock_offset_ms = error.server_time_ms - read_wall_milliseconds()
                    # Attempts that may take effect must share one date.
                    if not ambiguous:
                        headers[FIRST_ATTEMPT_HEADER] = str(error.server_time_ms)
            except BaseException:
                abort_connection(connection)
                raise
            else:
                self._return_connection(index, connection, retried=failure_count > 0)
                return fields
            if error.code in RECORDED_CODES or error.lease:
                self._return_connection(index, connection, retried=failure_count > 0)
                raise error
            abort_connection(connection)
            if error.code not in RETRYABLE_CODES or (ambiguous and send_once):
                break
            failure_count += 1
            self._fail_over(index, failure_count, answered=answered)
            index += 1
        if ambiguous and not repeatable:
            raise create_unknown_outcome(error)
        raise error

    def stream(self, method: str, path: str, parameters: Json) -> Generator[Event, None, None]:
        """Yields each event. After a failure or a fork, it resumes at the cursor of the last one."""
        failure_count = 0
        deadline = 0.0
        index = start_index = self._endpoint_index
        while True:
            process_id = os.getpid()
            connection = self._take_connection(index)
            answered = False
            target, body = (add_query(path, parameters), None) if method == "GET" else (path, parameters)
            try:
                with closing(connection):
                    self._connect(index, connection, ATTEMPT_TIMEOUT)
                    connection.sock.settimeout(STREAM_IDLE_TIMEOUT)
                    # With `Connection: close` the response owns the descriptor, so the shutdown precedes its close.
                    connected_socket = connection.sock
                    with (
                        self._send_request(connection, method, target, body, self._headers) as response,
                        shut_down_at_exit(connected_socket),
                    ):
                        if response.status != 200:
                            read_json(response)
                        for event in read_events(response):
                            self._check_open()
                            match event.get("event"):
                                case "end":
                                    return
                                case "failure":
                                    raise decode_error(json.loads(event["data"]))
                                case None:
                                    yield Event("heartbeat", {})
                                case event_type:
                                    if cursor := event.get("id", ""):
                                        parameters = parameters | {"cursor": cursor}
                                    yield Event(event_type, json.loads(event["data"]), cursor)
                            failure_count = 0
                            if os.getpid() != process_id:
                                break
                yield Event("disconnection", {})
                continue
            except (OSError, HTTPException) as cause:
                error = TenureError("unavailable", f"{self._get_url(index).netloc}: {cause!r}")
            except TenureError as cause:
                error, answered = cause, True
            if failure_count == 0:
                deadline = read_clock() + self._timeout
            # These two codes end one instance of a named consumer. The next request starts another.
            resumable = error.code in RETRYABLE_CODES | {"stale_token", "lease_not_found"}
            if not resumable or read_clock() >= deadline:
                raise error
            yield Event("disconnection", {})
            failure_count += 1
            self._fail_over(index, failure_count, answered=answered)
            # Calls may have found a serving endpoint while the stream was open.
            previous_start_index, start_index = start_index, self._endpoint_index
            has_moved = start_index != previous_start_index and (start_index - index) % len(self._urls)
            index = start_index if failure_count == 1 and has_moved else index + 1

    def is_closed(self) -> bool:
        return self._closed

    def _check_open(self) -> None:
        if self._closed:
            raise TenureError("closed", "the client is closed")

    def _take_connection(self, index: int, *, reuse: bool = True) -> HTTPConnection:
        session = self._session.get()
        with session.mutex:
            if reuse and index == self._endpoint_index and session.idle_connections:
                return session.idle_connections.pop()
        url = self._get_url(index)
        if url.scheme == "https":
            return HTTPSConnection(url.netloc, context=self._ssl_context)
        return HTTPConnection(url.netloc)

    def _get_url(self, index: int) -> SplitResult:
        return self._urls[index % len(self._urls)]

    def _connect(self, index: int, connection: HTTPConnection, timeout: float) -> None:
        self._check_open()
        if connection.sock is None:
            address_offset = index // len(self._urls)
            # http.client has no public way to select an address and still verify the name.
            vars(connection)["_create_connection"] = lambda address, *_: open_socket(address, address_offset, timeout)
            connection.connect()

    @staticmethod
    def _send_request(
        connection: HTTPConnection, method: str, target: str, body: Json | bytes | None, headers: dict[str, str]
    ) -> HTTPResponse:
        connection.request(method, target, encode_body(body), headers)
        return connection.getresponse()

    def _return_connection(self, index: int, connection: HTTPConnection, *, retried: bool) -> None:
        """Keeps the connection of a served call. Later calls start at the endpoint that served a retry."""
        session = self._session.get()
        with session.mutex:
            if retried and index != self._endpoint_index:
                self._endpoint_index = index
                session.close_idle_connections()
            reusable = index == self._endpoint_index and not self._closed
            if reusable and len(session.idle_connections) < MAX_IDLE_CONNECTIONS:
                session.idle_connections.append(connection)
            else:
                connection.close()

    def _fail_over(self, failed_index: int, failure_count: int, *, answered: bool) -> None:
        """Moves later calls off an endpoint that has not answered, and backs off each time that all have failed.

        An endpoint that refuses one call may serve the others, while the next is unresponsive.
        """
        session = self._session.get()
        with session.mutex:
            if not answered and self._endpoint_index == failed_index:
                self._endpoint_index = failed_index + 1
                session.close_idle_connections()
        if failure_count % len(self._urls) == 0:
            session.backoff_canceled.wait(random.uniform(0.5, 1) * min(0.05 * failure_count, 0.5))
