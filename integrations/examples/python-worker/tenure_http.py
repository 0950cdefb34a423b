"""A minimal client of Tenure's HTTP API: retries with idempotency keys, and locks with a local deadline."""

import http.client
import json
import secrets
import ssl
import threading
import time
import uuid
from collections.abc import Iterator
from contextlib import closing
from typing import Any
from urllib.parse import quote, urlencode

JsonObject = dict[str, Any]

ATTEMPT_TIMEOUT_SECONDS = 2.0
CALL_TIMEOUT_SECONDS = 30.0  # Every attempt must start within the 60 s of an idempotency key.
RETRY_DELAY_SECONDS = 0.1
RETRIED_STATUSES = {429, 500, 503, 504}


def read_clock() -> float:
    """Return monotonic seconds. On Linux they include suspend, which time.monotonic omits."""
    return time.clock_gettime(time.CLOCK_BOOTTIME) if hasattr(time, "CLOCK_BOOTTIME") else time.monotonic()


def format_path(collection: str, name: str) -> str:
    """Return the path of a key or lock."""
    return f"/v1/{collection}/{quote(name, safe='')}"


class TenureError(Exception):
    """A failed call. `code` is the `error` field of the response."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(f"{code}: {message}")
        self.code = code


class Client:
    """Sends each call to the first of `endpoints` that answers. Thread-safe."""

    def __init__(self, endpoints: list[str], ca_file: str | None = None, token: str | None = None) -> None:
        self._endpoints = endpoints
        self._endpoint_index = 0
        self._tls_context = ssl.create_default_context(cafile=ca_file) if ca_file or token else None
        self._headers = {"Content-Type": "application/json"}
        if token:
            self._headers["Authorization"] = f"Bearer {token}"

    def send_request(self, method: str, path: str, body: JsonObject | None = None, secret: str = "") -> JsonObject:
        """Return the response of a call that takes effect at most once, or raise TenureError."""
        headers = {**self._headers, "Idempotency-Key": str(uuid.uuid4())}
        headers["Tenure-First-Attempt-Ms"] = str(time.time_ns() // 1_000_000)
        if secret:
            headers["Tenure-Release-Secret"] = secret
        payload = None if body is None else json.dumps(body).encode()
        deadline = read_clock() + CALL_TIMEOUT_SECONDS
        failure = ""
        endpoint_index = self._endpoint_index  # One call's refusal must not move the others.
        while read_clock() < deadline:
            try:
                with closing(self._open_connection(self._endpoints[endpoint_index])) as connection:
                    connection.request(method, path, payload, headers)
                    response = connection.getresponse()
                    result: JsonObject = json.load(response)
                if response.status not in RETRIED_STATUSES:
                    self._endpoint_index = endpoint_index
                    if response.status == 200:
                        return result
                    raise TenureError(result["error"], result["message"])
                failure = result["message"]
            except ssl.SSLCertVerificationError as error:
                raise TenureError("not_authenticated", str(error)) from error
            except (OSError, http.client.HTTPException) as error:
                failure = f"{self._endpoints[endpoint_index]}: {error}"
            endpoint_index = (endpoint_index + 1) % len(self._endpoints)
            time.sleep(RETRY_DELAY_SECONDS)
        raise TenureError("outcome_unknown", f"{method} {path} did not complete: {failure}")

    def scan_keys(self, prefix: str) -> Iterator[JsonObject]:
        """Yield the keys that start with `prefix`."""
        start_after: str | None = ""
        while start_after is not None:
            page = self.send_request("GET", "/v1/keys?" + urlencode({"prefix": prefix, "start_after": start_after}))
            yield from page["keys"]
            start_after = page.get("next_start_after")

    def _open_connection(self, endpoint: str) -> http.client.HTTPConnection:
        if self._tls_context:
            return http.client.HTTPSConnection(endpoint, timeout=ATTEMPT_TIMEOUT_SECONDS, context=self._tls_context)
        return http.client.HTTPConnection(endpoint, timeout=ATTEMPT_TIMEOUT_SECONDS)


class Lock:
    """Acquires a lock, and renews it in the background.

    The deadline counts from before the first attempt of the last successful call (R13), so it passes
    before the server can grant the lock again, even if a call hangs. A lost lock never comes back.
    Only a request with `secret` releases it at once (R20); any other release makes the next renewal fail.
    """

    def __init__(self, client: Client, name: str, ttl_seconds: float, holder: str) -> None:
        self.secret = secrets.token_urlsafe(16)
        first_send_time = read_clock()
        request = {"ttl_ms": round(ttl_seconds * 1000), "holder": holder}
        grant = client.send_request("POST", format_path("locks", name), request, self.secret)
        self.name = name
        self.token: int = grant["token"]
        self._deadline: float = first_send_time + grant["valid_for_ms"] / 1000
        self._mutex = threading.RLock()
        self._ended = threading.Event()
        threading.Thread(target=self._renew_lease, args=(client, grant["lease"], ttl_seconds), daemon=True).start()

    def is_held(self) -> bool:
        """Return whether the holder may still act."""
        with self._mutex:
            if read_clock() >= self._deadline:
                self._ended.set()
            return not self._ended.is_set()

    def end_hold(self) -> None:
        """Stop renewing. Call it before any request that releases the lock."""
        self._ended.set()

    def _renew_lease(self, client: Client, lease: str, ttl_seconds: float) -> None:
        # valid_for_ms is at most 88% of the period, so this renews after about a third of it.
        while not self._ended.wait(self._deadline - read_clock() - ttl_seconds * 0.55) and self.is_held():
            first_send_time = read_clock()
            try:
                renewal = client.send_request("POST", f"/v1/leases/{lease}/renew")
            except TenureError:
                self.end_hold()
                return
            with self._mutex:
                if self.is_held():
                    self._deadline = max(self._deadline, first_send_time + renewal["valid_for_ms"] / 1000)
