"""Tests of the Python client against a server with scripted responses."""

import http.server
import json
import multiprocessing
import socket
import subprocess
import sys
import threading
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from email.message import Message

import pytest
import tenure
from tenure._transport import Transport

GRANT = {"lock": "name", "token": 1, "lease": "1", "valid_for_ms": 3_168_000}
START_EVENT = 'event: changes\ndata: {"changes": []}\nid: start\n\n'
END_EVENT = "event: end\ndata: {}\n\n"


@dataclass
class Request:
    target: str
    headers: Message
    body: bytes
    client_port: int


class ScriptedHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def send_next_response(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.requests.append(Request(self.path, self.headers, body, self.client_address[1]))
        responses = self.server.responses
        status, fields = responses.popleft() if len(responses) > 1 else responses[0]
        content = (fields if isinstance(fields, str) else json.dumps(fields)).encode()
        self.send_response(status)
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        self.wfile.write(content)

    do_GET = do_PUT = do_POST = do_DELETE = send_next_response

    def log_message(self, *arguments):
        pass


@pytest.fixture
def server():
    """Sends its `responses` in order, and repeats the last."""
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), ScriptedHandler) as server:
        server.requests, server.responses = [], deque()
        server.url = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, args=(0.02,), daemon=True).start()
        yield server
        server.shutdown()


@pytest.fixture
def client(server):
    with tenure.Client(server.url) as client:
        yield client


def create_error(status, code, **fields):
    return status, {"error": code, "message": "scripted"} | fields


def expect_error(code):
    return pytest.raises(tenure.TenureError, match=f"^{code}:")


def run_in_forked_child(function):
    process = multiprocessing.get_context("fork").Process(target=function)
    process.start()
    process.join()
    assert process.exitcode == 0


def test_forked_child_has_own_connection_and_secret(server, client):
    server.responses.append((200, {"version": 1}))
    client.put("parent", "")
    run_in_forked_child(lambda: client.put("child", ""))
    client.put("parent", "")
    before, child, after = server.requests
    assert before.client_port == after.client_port != child.client_port
    assert after.headers["Tenure-Release-Secret"] != child.headers["Tenure-Release-Secret"]


def test_forked_child_neither_holds_nor_releases_lock(server, client):
    server.responses.append((200, GRANT))
    callback_called = multiprocessing.get_context("fork").Event()
    lock = client.acquire_lock("name", ttl=3600, on_lost=callback_called.set)

    def use_inherited_lock():
        assert not lock.is_held() and lock.lost.is_set()
        lock.release()
        client.close()

    run_in_forked_child(use_inherited_lock)
    assert lock.is_held() and not callback_called.is_set()
    assert len(server.requests) == 1


def test_forked_child_resumes_stream_on_own_connection(server, client):
    server.responses.append((200, START_EVENT + END_EVENT))
    batches = client.read_feed()
    run_in_forked_child(lambda: list(batches))
    assert [json.loads(request.body).get("cursor") for request in server.requests] == [None, "start"]
    assert [batch.cursor for batch in batches] == ["start"]


@pytest.mark.parametrize("header", [b"", b"Connection: close\r\n"])
def test_closed_stream_ends_its_connection_beside_forked_child(header):
    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor() as executor:
        client = tenure.Client(f"http://127.0.0.1:{listener.getsockname()[1]}")
        opening = executor.submit(client.consume_feed, "billing")
        with listener.accept()[0] as connection:
            connection.sendall(b"HTTP/1.1 200 OK\r\n%sTransfer-Encoding: chunked\r\n\r\n3\r\n:\n\n\r\n" % header)
            batches = opening.result()
            with multiprocessing.get_context("fork").Pool(1):
                batches.close()
                connection.settimeout(60)
                while connection.recv(4096):
                    pass


def test_wait_whose_own_lease_ends_reports_lock_held(server, client):
    server.responses.append(create_error(404, "lease_not_found"))
    with expect_error("lock_held"):
        client.acquire_lock("name", wait=0.001)


def test_grant_that_arrives_after_close_is_not_returned(server, client, monkeypatch):
    server.responses.append((200, GRANT))
    read_json = tenure._transport.read_json
    monkeypatch.setattr(tenure._transport, "read_json", lambda response: client.close() or read_json(response))
    with expect_error("outcome_unknown"):
        client.acquire_lock("name", ttl=3600)


@pytest.mark.parametrize("open_stream", [tenure.Client.read_feed, lambda client: client.watch(key="key")])
def test_stream_start_is_fixed_by_call(server, client, open_stream):
    server.responses.extend([(200, ":\n\n"), (200, START_EVENT), (200, END_EVENT)])
    batches = open_stream(client)
    assert len(server.requests) == 2
    assert [batch.cursor for batch in batches] == ["start"]
    assert "start" in server.requests[2].target + server.requests[2].body.decode()


def test_consumer_is_created_by_call(server, client):
    server.responses.append((200, ":\n\n" + END_EVENT))
    batches = client.consume_feed("billing")
    assert len(server.requests) == 1
    assert list(batches) == []


@pytest.mark.parametrize("ending", ["client.close()", "tenure._lock.read_clock = lambda: 1e18; lock.is_held()"])
def test_on_lost_completes_before_exit(server, ending):
    server.responses.append((200, GRANT))
    source = f"""
import time, tenure
client = tenure.Client("{server.url}")
lock = client.acquire_lock("name", ttl=3600, on_lost=lambda: (time.sleep(0.5), print("stopped")))
{ending}
"""
    assert subprocess.check_output([sys.executable, "-c", source], text=True) == "stopped\n"


@pytest.mark.parametrize(("status", "code"), [(502, "Bad Gateway"), (504, "not_found"), (400, "Bad Request")])
def test_proxy_error_is_ambiguous(server, client, status, code):
    server.responses.extend([create_error(status, code), create_error(403, "not_authorized")])
    with expect_error("outcome_unknown"):
        client.increment("counter")
    first, second = server.requests
    assert first.headers["Idempotency-Key"] == second.headers["Idempotency-Key"]


@pytest.mark.parametrize(
    "responses",
    [
        [(200, GRANT | {"valid_for_ms": 1}), create_error(403, "not_authorized")],
        [(200, GRANT | {"valid_for_ms": 0})],
        [create_error(409, "lock_held", wait_id="1-1"), create_error(403, "not_authorized")],
    ],
)
def test_failure_after_possible_grant_has_unknown_outcome(server, client, responses):
    server.responses.extend(responses)
    with expect_error("outcome_unknown"):
        client.acquire_lock("name")


def test_wait_keeps_unknown_outcome_of_earlier_request(server, client):
    refusal = create_error(403, "not_authorized")
    server.responses.extend([create_error(504, "outcome_unknown"), refusal, create_error(409, "lock_held"), refusal])
    with expect_error("outcome_unknown"):
        client.acquire_lock("name", wait=3600)


def test_unreceived_grant_is_released(server, client):
    server.responses.extend(
        [create_error(504, "outcome_unknown", lease="7"), (200, {}), create_error(403, "not_authorized")]
    )
    with expect_error("outcome_unknown"):
        client.acquire_lock("name")
    assert [request.target for request in server.requests] == ["/v1/locks/name", "/v1/leases/7"]


def test_grant_without_time_left_is_released(server, client):
    server.responses.extend([(200, GRANT | {"valid_for_ms": 0}), (200, {})])
    with expect_error("outcome_unknown"):
        client.acquire_lock("name")
    assert [request.target for request in server.requests] == ["/v1/locks/name", "/v1/leases/1"]


def test_prefix_deletion_has_unknown_outcome_after_first_page(server, client):
    server.responses.extend([(200, {"deleted": 1, "next_start_after": "a"}), create_error(403, "not_authorized")])
    with expect_error("outcome_unknown"):
        client.delete_prefix("prefix/")


def test_call_is_dated_anew_only_while_no_attempt_can_take_effect(server, client):
    server.responses.extend(
        [
            create_error(503, "unavailable", server_time_ms=1000),
            create_error(504, "outcome_unknown"),
            create_error(503, "unavailable", server_time_ms=5_000_000),
            (200, {"value": 1}),
        ]
    )
    client.increment("counter")
    client.increment("counter")
    dates = [int(request.headers["Tenure-First-Attempt-Ms"]) for request in server.requests]
    assert dates[1:4] == [1000] * 3
    assert 5_000_000 <= dates[4] < 10_000_000 < dates[0]


def test_signal_handler_can_release_inside_is_held(server, client, monkeypatch):
    server.responses.append((200, GRANT))
    lock = client.acquire_lock("name", ttl=3600)
    handlers = [lock.release]
    read_clock = tenure._lock.read_clock

    def read_clock_after_handler():
        if threading.current_thread() is threading.main_thread() and handlers:
            handlers.pop()()
        return read_clock()

    monkeypatch.setattr(tenure._lock, "read_clock", read_clock_after_handler)
    lock.is_held()
    assert not lock.is_held() and "token=1" in server.requests[-1].target


def test_interrupted_acquisition_is_not_renewed(server, client, monkeypatch):
    server.responses.append((200, GRANT))
    start_thread, lock_threads = threading.Thread.start, []

    def start_and_interrupt(thread):
        start_thread(thread)
        if thread.name == "tenure-renewal":
            lock_threads.append(thread)
            raise KeyboardInterrupt

    monkeypatch.setattr(threading.Thread, "start", start_and_interrupt)
    with pytest.raises(KeyboardInterrupt):
        client.acquire_lock("name", ttl=3600)
    lock_threads[0].join()
    assert len(server.requests) == 1


def raise_interrupt(*arguments, **options):
    raise KeyboardInterrupt


def test_interrupt_after_grant_abandons_lease(server, client, monkeypatch):
    server.responses.append((200, GRANT))
    lease = client.grant_lease("name", ttl=3600)
    monkeypatch.setattr(lease, "_add_lock", raise_interrupt)
    with pytest.raises(KeyboardInterrupt):
        client.acquire_lock("name", lease=lease)
    assert lease.lost.is_set()


def test_interrupted_release_abandons_lease(server, client, monkeypatch):
    server.responses.append((200, GRANT))
    lease = client.grant_lease("name", ttl=3600)
    lock = client.acquire_lock("name", lease=lease)
    monkeypatch.setattr(Transport, "_send_request", raise_interrupt)
    with pytest.raises(KeyboardInterrupt):
        lock.release()
    assert lease.lost.is_set()


def test_invalid_acquisition_keeps_lease(server, client):
    server.responses.append((200, GRANT))
    lease = client.grant_lease("name", ttl=3600)
    with pytest.raises(TypeError):
        client.acquire_lock("name", lease=lease, holder=object())
    with pytest.raises(ValueError, match="wait must be"):
        client.acquire_lock("name", lease=lease, wait=-1)
    with pytest.raises(ValueError, match="lease must be a Lease"):
        client.acquire_lock("name", lease=lease.id)
    assert lease.is_held() and len(server.requests) == 1


@pytest.mark.parametrize("name", ["prefixes", "kinds", "partitions"])
def test_feed_refuses_string_for_sequence(server, client, name):
    server.responses.append((200, START_EVENT + END_EVENT))
    with pytest.raises(TypeError, match=f"^{name} must be a sequence"):
        client.read_feed(**{name: "12"})


def test_retry_goes_to_next_address_of_name(server, monkeypatch):
    server.responses.extend([create_error(503, "unavailable"), (200, {"version": 1})])
    hosts, create_connection, resolve_name = [], socket.create_connection, socket.getaddrinfo

    def resolve_servers(host, port, *arguments, **options):
        addresses = ["127.0.0.2", "127.0.0.3"] if host == "servers" else [host]
        return [resolve_name(address, port, type=socket.SOCK_STREAM)[0] for address in addresses]

    def connect_to_server(address, *arguments):
        hosts.append(address[0])
        return create_connection(server.server_address)

    monkeypatch.setattr(socket, "getaddrinfo", resolve_servers)
    monkeypatch.setattr(socket, "create_connection", connect_to_server)
    with tenure.Client(f"http://servers:{server.server_port}") as client:
        client.put("key", "")
    assert hosts == ["127.0.0.2", "127.0.0.3"]


def test_retry_allows_for_slow_upload(server, client, monkeypatch):
    server.responses.extend([create_error(503, "unavailable"), (200, {"version": 1})])
    timeouts, send_request = [], Transport._send_request

    def record_timeout(connection, *arguments):
        timeouts.append(connection.sock.gettimeout())
        return send_request(connection, *arguments)

    monkeypatch.setattr(Transport, "_send_request", staticmethod(record_timeout))
    client.put("key", bytes(250_000))
    assert timeouts == [5, 10]


@pytest.mark.parametrize(("record_size", "expected_timeout_ms"), [(1, 60_000), (30, 180_000)])
def test_consumer_shrinks_batch_that_outlasted_its_timeout(
    server, client, monkeypatch, record_size, expected_timeout_ms
):
    change = {"id": "0.1.a", "partition": 0, "kind": "put", "key": "key"}
    changes = [change | {"index": 1 + ordinal // record_size} for ordinal in range(30)]
    event = f"event: changes\ndata: {json.dumps({'changes': changes, 'receipt': '1-1'})}\n\n"
    server.responses.extend([(200, ":\n\n" + event), create_error(404, "lease_not_found"), (200, END_EVENT)])
    times = [0]
    monkeypatch.setattr(tenure._consumer, "read_clock", lambda: times[-1])
    for _ in client.consume_feed("billing"):
        times.append(90)
    assert json.loads(server.requests[-1].body)["max_batch_changes"] == 5
    assert json.loads(server.requests[-1].body)["processing_timeout_ms"] == expected_timeout_ms


def test_consumer_raises_batch_limit_after_fast_batches(server, client, monkeypatch):
    change = {"id": "0.1.a", "partition": 0, "kind": "put", "key": "key"}
    for change_count in (30, 5, 10, 20):
        changes = [change | {"index": index} for index in range(change_count)]
        event = f"event: changes\ndata: {json.dumps({'changes': changes, 'receipt': '1-1'})}\n\n"
        acknowledgement = create_error(404, "lease_not_found") if change_count == 30 else (200, {})
        server.responses.extend([(200, ":\n\n" + event), acknowledgement])
    server.responses.append((200, END_EVENT))
    times = [0]
    monkeypatch.setattr(tenure._consumer, "read_clock", lambda: times[-1])
    for _ in client.consume_feed("billing"):
        times.append(90)
    limits = [json.loads(request.body).get("max_batch_changes") for request in server.requests[::2]]
    assert limits == [None, 5, 10, 20, None]


def test_refusal_moves_only_its_call_to_the_next_endpoint(server):
    server.responses += [create_error(429, "overloaded"), (200, {"version": 1})]
    with (
        socket.create_server(("127.0.0.1", 0)) as silent_server,
        tenure.Client([server.url, f"http://127.0.0.1:{silent_server.getsockname()[1]}"]) as client,
        ThreadPoolExecutor() as executor,
    ):
        refused_put = executor.submit(client.put, "refused", "")
        with silent_server.accept()[0]:
            client.put("other", "")
            silent_server.setblocking(False)
            with pytest.raises(BlockingIOError):
                silent_server.accept()
        refused_put.result()


def test_calls_start_at_the_endpoint_that_served_a_retry(server):
    server.responses += [create_error(503, "unavailable"), (200, {"version": 1})]
    with tenure.Client([server.url, server.url.replace("127.0.0.1", "localhost")]) as client:
        client.put("first", "")
        client.put("second", "")
    assert [request.headers["Host"].split(":")[0] for request in server.requests] == ["127.0.0.1", *["localhost"] * 2]


def test_stream_that_fails_after_each_heartbeat_tries_every_endpoint(server):
    failure = ':\n\nevent: failure\ndata: {"error": "unavailable", "message": "scripted"}\n\n'
    server.responses += [(200, failure), (200, failure), (200, END_EVENT)]
    hosts = ["127.0.0.1", "localhost", "127.1"]
    with tenure.Client([server.url.replace("127.0.0.1", host) for host in hosts]) as client:
        assert list(client.read_feed(cursor="start")) == []
    assert [request.headers["Host"].split(":")[0] for request in server.requests] == hosts
