"""Fixtures that run each test once per language. `.ci/check-clients` builds the Java and Go programs."""

import json
import subprocess
import sys
import uuid
from contextlib import ExitStack
from pathlib import Path
from tempfile import TemporaryDirectory

import pytest
import tenure
from cluster import JAVA_COMMAND, get_endpoint, run_cluster
from fault_proxy import FaultProxy

ADAPTER_COMMANDS = {
    "java": [*JAVA_COMMAND, "JavaAdapter"],
    "python": [sys.executable, Path(__file__).with_name("python_adapter.py")],
    "go": ["tenure-go-adapter"],
}


class AdapterProcess:
    """Values are hexadecimal. The adapter keeps its latest client, lock and stream."""

    def __init__(self, process):
        self.process = process
        self.handle_callback = None

    def call(self, operation, key=None, **parameters):
        print(json.dumps({"operation": operation, "key": key} | parameters), file=self.process.stdin, flush=True)
        while "callback" in (response := json.loads(self.process.stdout.readline())):
            print(json.dumps({"cursor": self.handle_callback(**response)}), file=self.process.stdin, flush=True)
        if "error" in response:
            error = tenure.TenureError(response["error"], response["message"], response.get("current_version"))
            error.key = response.get("key")
            raise error
        return response["result"]


@pytest.fixture(scope="module")
def cluster():
    """Each module has its own, because a test may leave servers dead."""
    with TemporaryDirectory() as directory, run_cluster(Path(directory)) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def restarted_nodes(cluster):
    with ExitStack() as stack:
        yield stack


@pytest.fixture
def fail_over(cluster, restarted_nodes, proxy, fallback_proxy):
    """Kills the primary of a key, and leaves the client only its second endpoint. The node restarts after the test."""
    with ExitStack() as stack:

        def restart_node(name, key):
            restarted_nodes.enter_context(cluster.restart_node(name, key))
            cluster.wait_until_healthy()

        def fail_over(key):
            primary = cluster.show_partition(key)["primary"]
            stack.callback(restart_node, primary, key)
            if primary == "node-2":
                fallback_proxy.replace_target(cluster.node_urls[2], cluster.node_urls[0])
            cluster.kill_server(primary)
            proxy.mode = "disconnect"

        yield fail_over


@pytest.fixture
def observer(cluster):
    """A second client, whose connections have no faults."""
    with cluster.create_client(cluster.node_urls) as client:
        yield client


@pytest.fixture(params=ADAPTER_COMMANDS)
def language(request):
    return request.param


@pytest.fixture
def endpoints(cluster, language):
    """Java uses gateways, because it would otherwise call each primary directly and bypass the proxy."""
    urls = cluster.gateway_urls if language == "java" else cluster.node_urls[1:]
    return [get_endpoint(language, url) for url in urls]


@pytest.fixture
def proxy(endpoints):
    with FaultProxy(endpoints[0]) as proxy:
        yield proxy


@pytest.fixture
def fallback_proxy(endpoints):
    with FaultProxy(endpoints[1]) as proxy:
        yield proxy


@pytest.fixture
def key():
    return f"{{{uuid.uuid4().hex}}}/"


@pytest.fixture
def start_process():
    with ExitStack() as stack:

        def start_process(command, **options):
            process = stack.enter_context(subprocess.Popen(command, **options))
            stack.callback(process.kill)
            return process

        yield start_process


@pytest.fixture
def connect_client(language, cluster, proxy, fallback_proxy, start_process, key):
    def connect_client(**overrides):
        command = ADAPTER_COMMANDS[language]
        client = AdapterProcess(start_process(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, encoding="utf-8"))
        defaults = {
            "endpoints": [proxy.endpoint, fallback_proxy.endpoint],
            "token": cluster.token,
            "ca_file": str(cluster.ca_file),
            "timeout": 30,
        }
        # The Java client would use the fallback if that answered first.
        fallback_proxy.mode = "disconnect"
        client.call("connect", **defaults | overrides)
        # This completes the handshakes for key, so that a later fault affects a request that has been sent.
        client.call("get", key)
        fallback_proxy.mode = "forward"
        return client

    return connect_client


@pytest.fixture
def client(connect_client):
    """The client under test, with the proxy as its first endpoint and another server as its second."""
    return connect_client()
