"""A `tenure dev` cluster with TLS, three nodes and two gateways."""

import json
import os
import re
import signal
import ssl
import subprocess
import time
from contextlib import contextmanager
from pathlib import Path
from urllib.request import Request, urlopen

import tenure

LAUNCHER = Path(__file__).parents[2] / "tenure"
BASE_PORT = int(os.environ.get("TENURE_CONFORMANCE_PORT", "8400"))
JAVA_COMMAND = ["java", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-Dslf4j.internal.verbosity=ERROR"]
JAVA_COMMAND += [
    "--enable-native-access=ALL-UNNAMED",
    "--sun-misc-unsafe-memory-access=allow",
    "-Dstdin.encoding=UTF-8",
]
JAVA_COMMAND += ["-Dstdout.encoding=UTF-8"]


def wait_until(condition, timeout=60):
    deadline = time.monotonic() + timeout
    while not condition():
        assert time.monotonic() < deadline, f"condition is still false after {timeout} s"
        time.sleep(0.02)


def build_urls(addresses):
    return [f"https://127.0.0.1:{int(address.rpartition(':')[2]) + 500}" for address in addresses.split(",")]


def get_endpoint(language, url):
    return f"127.0.0.1:{int(url.rpartition(':')[2]) - 500}" if language == "java" else url


class Cluster:
    def __init__(self, directory, ready_line):
        self.directory = directory
        properties = dict(item.split("=") for item in ready_line.split()[1:])
        self.node_endpoints = properties["endpoints"]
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

    def show_partition(self, key):
        return json.loads(self.run_command("partition", "show", key, "--json"))

    def wait_until_healthy(self):
        self.run_command("status", "--wait", "60s")

    def run_command(self, *arguments):
        command = [LAUNCHER, *arguments, "--endpoints", self.node_endpoints]
        environment = os.environ | {"TENURE_CA_FILE": str(self.ca_file), "TENURE_ACCESS_TOKEN": self.token}
        return subprocess.check_output(command, env=environment)

    def count_calls(self):
        """Returns the number of calls that have reached any node as a primary."""
        context = ssl.create_default_context(cafile=self.ca_file)
        call_count = 0
        for url in self.node_urls:
            request = Request(f"{url}/metrics", headers={"Authorization": f"Bearer {self.token}"})
            with urlopen(request, context=context) as response:
                call_count += float(re.search(rb"^tenure_requests_total\S* (\S+)", response.read(), re.MULTILINE)[1])
        return call_count

    def kill_server(self, name):
        os.kill(int((self.directory / name / "pid").read_text()), signal.SIGKILL)

    @contextmanager
    def restart_node(self, name, key):
        """Enters once the node is in sync in the partition of `key`."""
        with subprocess.Popen([self.directory / name / "command"], stderr=subprocess.DEVNULL) as process:
            try:
                wait_until(lambda: name in self.show_partition(key)["in_sync"])
                yield
            finally:
                process.kill()


@contextmanager
def run_cluster(directory, partition_count=4, java_options="-XX:TieredStopAtLevel=1"):
    command = [LAUNCHER, "dev", "--secure", "--managers=1", "--gateways=2", f"--partitions={partition_count}"]
    command += [f"--base-port={BASE_PORT}", f"--data-dir={directory}"]
    environment = os.environ | {"TENURE_JAVA_OPTS": f"-Xms256m -Xmx1g -XX:-AlwaysPreTouch {java_options}"}
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env=environment) as process:
        try:
            ready_line = process.stdout.readline()
            assert ready_line.startswith("ready ")
            cluster = Cluster(directory, ready_line)
            wait_until(lambda: all(map(cluster.is_token_accepted, cluster.node_urls + cluster.gateway_urls)))
            yield cluster
        finally:
            process.terminate()
