"""A `tenure dev` cluster with TLS, three nodes and two gateways."""

import os
import ssl
import subprocess
import time
from contextlib import contextmanager
from pathlib import Path

import psutil
import tenure

LAUNCHER = Path(__file__).parents[2] / "tenure"
BASE_PORT = int(os.environ.get("TENURE_CONFORMANCE_PORT", "8400"))


def wait_until(condition, timeout=60):
    deadline = time.monotonic() + timeout
    while not condition():
        assert time.monotonic() < deadline, f"condition is still false after {timeout} s"
        time.sleep(0.02)


def build_urls(addresses):
    return [f"https://127.0.0.1:{int(address.rpartition(':')[2]) + 500}" for address in addresses.split(",")]


class Cluster:
    def __init__(self, process, directory, ready_line):
        self.process = psutil.Process(process.pid)
        properties = dict(item.split("=") for item in ready_line.split()[1:])
        self.node_urls = build_urls(properties["endpoints"])
        self.gateway_urls = build_urls(properties["gateways"])
        self.ca_file = directory / "security/ca.pem"
        security_options = ["--security-dir", directory / "security"]
        subprocess.check_call([LAUNCHER, "security", "role", "tests", "--admin", *security_options])
        self.token = subprocess.check_output(
            [LAUNCHER, "security", "token", "tests", "--role", "tests", *security_options], text=True
        ).strip()

    def create_client(self, urls):
        return tenure.Client(urls, access_token=self.token, ssl_context=ssl.create_default_context(cafile=self.ca_file))

    def is_token_accepted(self, url):
        with self.create_client(url) as client:
            try:
                return list(client.scan("")) == []
            except tenure.TenureError as error:
                # Each server loads the new token on its own, and another server's refusal is not_authorized.
                if error.code not in ("not_authenticated", "not_authorized"):
                    raise
                return False

    def find_primary_url(self, client, prefix):
        partition = next(change.partition for batch in client.watch(prefix=prefix) for change in batch.changes)
        status = client._transport.call("GET", "/v1/status", repeatable=True)
        return self.node_urls[int(status["partition_details"][partition]["primary"][-1])]

    def kill_server(self, url):
        port = int(url.rpartition(":")[2])
        (server,) = (
            child
            for child in self.process.children(recursive=True)
            if any(item.status == psutil.CONN_LISTEN and item.laddr.port == port for item in child.net_connections())
        )
        server.kill()
        server.wait(30)


@contextmanager
def run_cluster(directory):
    command = [LAUNCHER, "dev", "--secure", "--managers=1", "--gateways=2", "--partitions=4"]
    command += [f"--base-port={BASE_PORT}", f"--data-dir={directory}"]
    environment = os.environ | {"TENURE_JAVA_OPTS": "-Xms256m -Xmx1g -XX:-AlwaysPreTouch -XX:TieredStopAtLevel=1"}
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env=environment) as process:
        try:
            ready_line = process.stdout.readline()
            assert ready_line.startswith("ready ")
            cluster = Cluster(process, directory, ready_line)
            wait_until(lambda: all(map(cluster.is_token_accepted, cluster.node_urls + cluster.gateway_urls)))
            yield cluster
        finally:
            process.terminate()
