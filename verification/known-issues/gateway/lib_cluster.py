"""Starts a cluster of separate processes on BASE_PORT..BASE_PORT+999, optionally with TLS and a gateway."""
import atexit
import glob
import http.client
import json
import os
import resource
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import time
import traceback
from urllib.parse import quote

SOURCE_DIRECTORY = os.path.dirname(os.path.abspath(__file__))


def encode_path(text):
    return quote(text, safe="")


def wait_until(predicate, timeout_seconds):
    deadline = time.monotonic() + timeout_seconds
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.2)
    return True


def find_java():
    for release_path in sorted(glob.glob("/usr/lib/jvm/*/release")):
        if 'JAVA_VERSION="25' in open(release_path).read():
            return os.path.join(os.path.dirname(release_path), "bin", "java")
    raise RuntimeError("no JDK 25 under /usr/lib/jvm")


def run_main(main):
    """Exits with 0 if main returns no failure text, 1 if it returns one, and 2 if it raises."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        failure = main()
    except Exception:
        traceback.print_exc()
        print("ERROR the script failed")
        sys.exit(2)
    print("FAIL " + failure if failure else "PASS")
    sys.exit(1 if failure else 0)


class Cluster:
    """Node i listens on base_port + i, the manager on + 10 and the gateway on + 20. HTTP is 500 ports higher."""
    GATEWAY = 20

    def __init__(self, checkout, base_port, secure=False, heap="1g", partition_count=8, node_options=()):
        self.checkout, self.base_port, self.secure, self.heap = os.path.abspath(checkout), int(base_port), secure, heap
        self.partition_count, self.node_options = partition_count, list(node_options)
        distribution_path = os.path.join(self.checkout, "bin", "tenure")
        self.tenure = distribution_path if os.path.exists(distribution_path) else os.path.join(self.checkout, "tenure")
        self.directory = tempfile.mkdtemp(prefix="tenure-case-")
        self.security_directory = os.path.join(self.directory, "security")
        self.endpoints = ",".join(f"127.0.0.1:{self.base_port + index}" for index in range(3))
        self.manager_address = f"127.0.0.1:{self.base_port + 10}"
        self.open_file_limit = None
        self.processes, self.server_options, self.client_options, self.tls_context = {}, [], [], None
        hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
        atexit.register(self.stop_processes)
        if secure:
            self.run_security("init", "--hosts", "127.0.0.1")
            self.ca_path = os.path.join(self.security_directory, "ca.pem")
            self.server_options = ["--security-dir", self.security_directory]
            self.client_options = ["--ca-file", self.ca_path, "--certificate-file", os.path.join(self.security_directory, "admin.pem")]
            self.tls_context = ssl.create_default_context(cafile=self.ca_path)

    def stop_processes(self):
        for process in self.processes.values():
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)
                process.wait()
        shutil.rmtree(self.directory, ignore_errors=True)

    def run_cli(self, *arguments, timeout_seconds=120):
        return subprocess.run([self.tenure, *arguments], capture_output=True, text=True, errors="replace", cwd=self.directory,
                              timeout=timeout_seconds, env=dict(os.environ, TENURE_JAVA_OPTS="-Xmx400m"))

    def run_security(self, *arguments):
        result = self.run_cli("security", *arguments, "--security-dir", self.security_directory)
        assert result.returncode == 0, result.stderr
        return result.stdout.strip()

    def start_process(self, name, command, java_options=""):
        if self.open_file_limit:
            command = ["sh", "-c", f'ulimit -n {self.open_file_limit} && exec "$@"', "sh", *command]
        self.processes[name] = subprocess.Popen(
            command, env=dict(os.environ, TENURE_JAVA_OPTS=java_options), cwd=self.directory, stdin=subprocess.DEVNULL,
            stdout=open(self.get_log_path(name), "ab"), stderr=subprocess.STDOUT, start_new_session=True)
        return self.processes[name]

    def get_log_path(self, name):
        return os.path.join(self.directory, name + ".log")

    def read_log(self, name):
        return open(self.get_log_path(name), errors="replace").read()

    def start_node(self, index):
        self.start_process(f"node-{index}", [
            self.tenure, "node", "run", "--name", f"node-{index}", "--host", f"host-{index}", "--data-dir", f"node-{index}",
            "--listen", f"127.0.0.1:{self.base_port + index}", "--managers", self.manager_address, *self.server_options,
            *self.node_options], f"-Xms64m -Xmx{self.heap}")

    def start_gateway(self):
        self.start_process("gateway", [self.tenure, "gateway", "run", "--listen", f"127.0.0.1:{self.base_port + self.GATEWAY}",
                                       "--endpoints", self.endpoints, *self.server_options])
        assert wait_until(lambda: self.is_ready(self.GATEWAY), 60), "the gateway is not ready after 60 s"

    def start_servers(self):
        self.start_process("manager", [self.tenure, "manager", "run", "--data-dir", "manager", "--listen", self.manager_address,
                                       *self.server_options], "-Xmx256m")
        for index in range(3):
            self.start_node(index)
        result = self.run_cli("init", "--managers", self.manager_address, "--partitions", str(self.partition_count), "--nodes", "3",
                              *self.client_options)
        assert result.returncode == 0, result.stderr
        assert wait_until(self.is_healthy, 90), "the cluster is not healthy after 90 s"
        return self

    def get_status(self):
        return json.loads(self.run_cli("status", "--json", "--endpoints", self.endpoints, *self.client_options).stdout or "{}")

    def is_healthy(self):
        return self.get_status().get("health") == "healthy"

    def is_ready(self, server_index):
        try:
            return self.send_request("GET", "/readyz", server_index=server_index, timeout_seconds=2)[0] == 200
        except OSError:
            return False

    def list_exited_servers(self):
        return {name: process.returncode for name, process in self.processes.items()
                if name.startswith(("node", "manager", "gateway")) and process.poll() is not None}

    def find_fatal_error(self, name):
        lines = [line for line in self.read_log(name).splitlines() if "OutOfMemoryError" in line or '"ERROR"' in line or "Exception" in line]
        return lines[-1][:900] if lines else self.read_log(name)[-400:]

    def get_class_path(self):
        patterns = [os.path.join(self.checkout, "lib"), os.path.join(self.checkout, ".tenure", "build", "*", "lib")]
        return max((path for pattern in patterns for path in glob.glob(pattern)), key=os.path.getmtime) + "/*"

    def create_java_command(self, source_name, *arguments, heap="1g"):
        return [find_java(), f"-Xmx{heap}", "--enable-native-access=ALL-UNNAMED", "--sun-misc-unsafe-memory-access=allow", "-cp",
                self.get_class_path(), os.path.join(SOURCE_DIRECTORY, source_name), *map(str, arguments)]

    def open_connection(self, server_index=0, timeout_seconds=30):
        port = self.base_port + 500 + server_index
        if self.secure:
            return http.client.HTTPSConnection("127.0.0.1", port, timeout=timeout_seconds, context=self.tls_context)
        return http.client.HTTPConnection("127.0.0.1", port, timeout=timeout_seconds)

    def open_socket(self, server_index=0, receive_buffer_bytes=None, timeout_seconds=20):
        plain_socket = socket.socket()
        if receive_buffer_bytes:
            plain_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, receive_buffer_bytes)
            # The segment size of Ethernet. That of loopback gives the server send buffers of several MiB.
            plain_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
        plain_socket.settimeout(timeout_seconds)
        plain_socket.connect(("127.0.0.1", self.base_port + 500 + server_index))
        return self.tls_context.wrap_socket(plain_socket, server_hostname="127.0.0.1") if self.secure else plain_socket

    def send_request(self, method, path, body=None, token=None, server_index=0, headers=None, timeout_seconds=30, connection=None):
        """Returns the status and the body, parsed if it is JSON. A dictionary is sent as JSON."""
        used_connection = connection or self.open_connection(server_index, timeout_seconds)
        try:
            used_connection.request(method, path, json.dumps(body) if isinstance(body, dict) else body, {
                "Content-Type": "application/json", **({"Authorization": "Bearer " + token} if token else {}), **(headers or {})})
            response = used_connection.getresponse()
            content = response.read()
            is_json = response.getheader("Content-Type", "").startswith("application/json") and content
            return response.status, json.loads(content) if is_json else content
        finally:
            if connection is None:
                used_connection.close()
