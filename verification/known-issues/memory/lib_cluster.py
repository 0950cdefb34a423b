"""Starts and controls a Tenure cluster of separate processes on loopback.

Node i listens on BASE_PORT + i, manager i on BASE_PORT + 10 + i and gateway i on BASE_PORT + 20 + i; HTTP is 500 ports higher.
Proxies use BASE_PORT + 100..499. lib_shim.c injects the clock and disk faults.
"""
import asyncio
import atexit
import binascii
import glob
import http.client
import itertools
import json
import logging
import os
import re
import shutil
import signal
import ssl
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback

CHECKOUT, BASE_PORT = os.path.abspath(sys.argv[1]), int(sys.argv[2])
IS_CONTROL = "--control" in sys.argv[3:]
TENURE = os.path.join(CHECKOUT, "tenure")
SOURCE_DIRECTORY = os.path.dirname(os.path.abspath(__file__))
WORK_DIRECTORY = tempfile.mkdtemp(prefix="tenure-case-")
START_TIME = time.monotonic()
os.chdir(WORK_DIRECTORY)
processes = []
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def log(*values):
    print(f"[{time.monotonic() - START_TIME:6.1f} s]", *values, flush=True)


def kill_process(process):
    if process.poll() is None:
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()


@atexit.register
def stop_processes():
    for process in processes:
        kill_process(process)
    if os.environ.get("KEEP_DATA"):
        print("work_directory:", WORK_DIRECTORY, file=sys.stderr)
    else:
        shutil.rmtree(WORK_DIRECTORY, ignore_errors=True)


def start_process(command, **keywords):
    keywords.setdefault("stdin", subprocess.DEVNULL)
    processes.append(subprocess.Popen(command, start_new_session=True, **keywords))
    return processes[-1]


def wait_until(predicate, timeout_seconds, interval_seconds=0.2):
    deadline = time.monotonic() + timeout_seconds
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval_seconds)
    return True


def create_shim_environment(name, wall_offset_seconds=0):
    if not os.path.exists("shim.so"):
        subprocess.run(["cc", "-O1", "-w", "-shared", "-fPIC", "-o", "shim.so", os.path.join(SOURCE_DIRECTORY, "lib_shim.c"), "-ldl"], check=True)
    with open(name + ".control", "wb") as control_file:
        control_file.write(struct.pack("4q", 0, int(wall_offset_seconds * 1e9), 0, 0))
    return {"LD_PRELOAD": os.path.abspath("shim.so"), "SHIM_CONTROL_FILE": os.path.abspath(name + ".control"),
            "SHIM_DATA_DIRECTORY": os.path.abspath(name) + "/"}


def run_cli(*arguments, wall_offset_seconds=0, timeout_seconds=120):
    environment = create_shim_environment("command", wall_offset_seconds) if wall_offset_seconds else {}
    return subprocess.run([TENURE, *map(str, arguments)], capture_output=True, text=True, errors="replace", timeout=timeout_seconds,
                          env=dict(os.environ, TENURE_JAVA_OPTS="-Xmx400m", **environment))


def check_result(result):
    assert result.returncode == 0, f"{result.args[1:]} exited with {result.returncode}: {result.stdout} {result.stderr}"
    return result.stdout


class Server:
    def __init__(self, cluster, kind, name, port):
        self.cluster, self.kind, self.name, self.port = cluster, kind, name, port
        self.address, self.process, self.options, self.frozen_nanos = f"127.0.0.1:{port}", None, [], 0
        self.heap_megabytes = 200 if kind == "manager" else 400
        self.environment = create_shim_environment(name) if cluster.uses_shim else {}
        if cluster.network:
            self.environment.update(cluster.network.add_source(name))

    def start(self):
        command = [TENURE, self.kind, "run", "--listen", self.address, *self.options]
        if self.kind == "node":
            command += ["--data-dir", self.name, "--name", self.name, "--host", "host-" + self.name,
                        "--managers", self.cluster.get_manager_addresses(), *self.cluster.node_options]
        elif self.kind == "manager":
            command += ["--data-dir", self.name, *self.cluster.manager_options]
        else:
            command += ["--endpoints", ",".join(node.address for node in self.cluster.nodes)]
        java_options = f"-Xms64m -Xmx{self.heap_megabytes}m" + (" -XX:TieredStopAtLevel=1" if self.cluster.uses_quick_compiler else "")
        self.process = start_process(command, env=dict(os.environ, TENURE_JAVA_OPTS=java_options, **self.environment),
                                     stdout=open(self.name + ".log", "ab"), stderr=subprocess.STDOUT)
        return self

    def is_running(self):
        return self.process is not None and self.process.poll() is None

    def is_ready(self):
        return self.send_request("GET", "/readyz", timeout_seconds=1)[0] == 200

    def kill(self):
        if self.process:
            kill_process(self.process)

    def terminate(self):
        self.process.terminate()
        self.process.wait(40)

    def is_stopped(self):
        try:
            return all(open(path).read().rsplit(")", 1)[1].split()[0] == "T" for path in glob.glob(f"/proc/{self.process.pid}/task/*/stat"))
        except (OSError, IndexError):
            return False

    def pause(self):
        self.process.send_signal(signal.SIGSTOP)
        assert wait_until(self.is_stopped, 20, 0.002), f"{self.name} did not stop"

    def resume(self):
        self.process.send_signal(signal.SIGCONT)

    def set_control_field(self, field_name, value):
        with open(self.name + ".control", "r+b", buffering=0) as control_file:
            control_file.seek(8 * ["frozen_nanos", "wall_offset_nanos", "syncs_blocked", "reads_blocked"].index(field_name))
            control_file.write(struct.pack("q", value))

    def copy_data(self, directory):
        self.pause()
        subprocess.run(["cp", "-a", self.name, directory], check=True)
        self.resume()

    def replace_data(self, directory=None):
        shutil.rmtree(self.name, ignore_errors=True)
        if directory:
            os.rename(directory, self.name)

    def read_log(self):
        return open(self.name + ".log", errors="replace").read()

    def create_connection(self, timeout_seconds=15):
        if self.cluster.ca_file:
            return http.client.HTTPSConnection("127.0.0.1", self.port + 500, timeout=timeout_seconds,
                                               context=ssl.create_default_context(cafile=self.cluster.ca_file))
        return http.client.HTTPConnection("127.0.0.1", self.port + 500, timeout=timeout_seconds)

    def send_request(self, method, path, body=None, headers=None, timeout_seconds=15, connection=None):
        """Returns the status and the decoded body. The status is 0 without a response. A relative path is below /v1/."""
        if headers is None:
            headers = {}
        own_connection = connection or self.create_connection(timeout_seconds)
        try:
            write_request(own_connection, method, path, body, headers)
            return read_response(own_connection)
        except (OSError, http.client.HTTPException) as error:
            own_connection.close()
            return 0, {"error": repr(error)}
        finally:
            if not connection:
                own_connection.close()

    def send_until_success(self, method, path, body=None, timeout_seconds=60):
        deadline = time.monotonic() + timeout_seconds
        while (response := self.send_request(method, path, body))[0] != 200:
            assert time.monotonic() < deadline, f"{method} {path} on {self.name} gave {response}"
            time.sleep(0.2)
        return response[1]


def write_request(connection, method, path, body=None, headers=None):
    if headers is None:
        headers = {}
    connection.request(method, path if path[0] == "/" else "/v1/" + path, json.dumps(body) if isinstance(body, dict) else body,
                       {"Content-Type": "application/json", **headers})


def read_response(connection):
    response = connection.getresponse()
    content = response.read()
    try:
        return response.status, json.loads(content)
    except ValueError:
        return response.status, {"text": content.decode(errors="replace")}


class Freeze:
    """Stops the servers together with their clocks, as a hypervisor does. With stops_clocks=False it is an ordinary pause."""

    def __init__(self, servers, stops_clocks=True):
        self.servers, self.stops_clocks = servers, stops_clocks
        for server in servers:
            server.process.send_signal(signal.SIGSTOP)
        for server in servers:
            server.pause()
        self.start_nanos = time.monotonic_ns()

    def end(self):
        duration_nanos = time.monotonic_ns() - self.start_nanos
        for server in self.servers if self.stops_clocks else []:
            server.frozen_nanos += duration_nanos
            server.set_control_field("frozen_nanos", server.frozen_nanos)
        for server in self.servers:
            server.resume()
        return duration_nanos / 1e9


class Network:
    """Proxies the connections that servers open. is_blocked(source_name, target_name) holds back the bytes in that direction."""

    def __init__(self):
        self.is_blocked, self.names_by_port, self.source_count = lambda source, target: False, {}, 0
        self.get_delay_seconds, self.on_chunk = lambda source, target: 0, lambda source, target, byte_count: None
        self.loop = asyncio.new_event_loop()
        logging.getLogger("asyncio").disabled = True  # Killed peers cause write errors.
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    def isolate(self, *servers):
        names = {server.name for server in servers}
        self.is_blocked = lambda source, target: (source in names) != (target in names)

    def add_source(self, name):
        proxy_port = BASE_PORT + 100 + 25 * self.source_count
        self.source_count += 1
        for port_index in range(25):
            def handler(reader, writer, port=BASE_PORT + port_index):
                return self.forward_connection(name, port, reader, writer)
            asyncio.run_coroutine_threadsafe(asyncio.start_server(handler, "127.0.0.1", proxy_port + port_index), self.loop).result()
        return {"SHIM_BASE_PORT": str(BASE_PORT), "SHIM_PROXY_PORT": str(proxy_port)}

    async def forward_connection(self, source, port, client_reader, client_writer):
        target = self.names_by_port.get(port)
        try:
            server_reader, server_writer = await asyncio.open_connection("127.0.0.1", port)
        except OSError:
            return client_writer.close()
        await asyncio.gather(self.forward_stream(source, target, client_reader, server_writer),
                             self.forward_stream(target, source, server_reader, client_writer))

    async def forward_stream(self, source, target, reader, writer):
        queue = asyncio.Queue()

        async def send_chunks():
            while True:
                arrival_time, chunk = await queue.get()
                while self.loop.time() < arrival_time + self.get_delay_seconds(source, target) or self.is_blocked(source, target):
                    await asyncio.sleep(0.005)
                if not chunk:
                    return writer.close()
                writer.write(chunk)

        sender, chunk = asyncio.create_task(send_chunks()), b"-"
        while chunk:
            try:
                chunk = await reader.read(1 << 16)
            except OSError:
                chunk = b""
            self.on_chunk(source, target, len(chunk))
            queue.put_nowait((self.loop.time(), chunk))
        await sender


class Cluster:
    def __init__(self, node_count=3, manager_count=1, node_options=(), manager_options=(), uses_shim=False, uses_proxies=False, name_prefix=""):
        self.node_options, self.manager_options, self.client_options = list(node_options), list(manager_options), []
        self.uses_shim, self.network, self.name_prefix = uses_shim or uses_proxies, Network() if uses_proxies else None, name_prefix
        self.ca_file, self.uses_quick_compiler = None, True
        self.managers, self.nodes, self.gateways = [], [], []
        for _ in range(manager_count):
            self.add_server("manager")
        for _ in range(node_count):
            self.add_server("node")

    def add_server(self, kind):
        servers, port_offset = {"node": (self.nodes, 0), "manager": (self.managers, 10), "gateway": (self.gateways, 20)}[kind]
        servers.append(Server(self, kind, f"{self.name_prefix}{kind}-{len(servers)}", BASE_PORT + port_offset + len(servers)))
        if self.network:
            self.network.names_by_port[servers[-1].port] = servers[-1].name
        return servers[-1]

    def get_manager_addresses(self):
        return ",".join(manager.address for manager in self.managers)

    def get_endpoints(self):
        return ",".join(node.address for node in self.nodes if node.is_running() and not node.is_stopped())

    def run_command(self, *arguments, **keywords):
        return run_cli(*arguments, "--endpoints", self.get_endpoints(), *self.client_options, **keywords)

    def get_status(self):
        return json.loads(self.run_command("status", "--json").stdout or "{}")

    def get_partition(self, partition=0):
        return json.loads(self.run_command("partition", "show", "--partition", partition, "--json").stdout or "{}")

    def is_healthy(self):
        return self.get_status().get("health") == "healthy"

    def wait_until_healthy(self, timeout_seconds=120):
        assert wait_until(self.is_healthy, timeout_seconds), f"the cluster is not healthy after {timeout_seconds} s: {self.get_status().get('problems')}"

    def start(self, partition_count=1, *init_options, wall_offset_seconds=0):
        for server in self.managers + self.nodes:
            server.start()
        arguments = ["init", "--managers", self.get_manager_addresses(), "--partitions", partition_count, "--nodes", len(self.nodes),
                     *init_options, *self.client_options]
        assert wait_until(lambda: (result := run_cli(*arguments, wall_offset_seconds=wall_offset_seconds)).returncode in (0, 1)
                          or log(result.stderr), 60), "init failed"
        self.wait_until_healthy()
        return self

    def kill(self):
        servers = [server for server in self.managers + self.nodes + self.gateways if server.is_running()]
        for server in servers:
            server.process.kill()
        for server in servers:
            server.process.wait()

    def find_node(self, name):
        return next(node for node in self.nodes if node.name == name)

    def find_primary(self, partition=0):
        primary = self.get_partition(partition)["primary"]
        return self.find_node(primary if isinstance(primary, str) else primary["name"])


def compute_slot(hash_tag):
    return binascii.crc_hqx(hash_tag.encode(), 0) % 16384


def find_hash_tag(partition, partition_count):
    return next(f"{{t{index}}}" for index in itertools.count() if compute_slot(f"t{index}") * partition_count // 16384 == partition)


def flip_bit(path_pattern, content):
    """Flips one bit of every occurrence of content in the files, and returns whether there was any."""
    is_found = False
    for path in glob.glob(path_pattern):
        with open(path, "r+b") as file:
            for match in re.finditer(re.escape(content), file.read()):
                os.pwrite(file.fileno(), bytes([content[0] ^ 1]), match.start())
                is_found = True
    return is_found


def find_jdk():
    return next(os.path.dirname(path) for path in glob.glob("/usr/lib/jvm/*/release") if 'JAVA_VERSION="25' in open(path).read())


def compile_java(*source_paths, extra_class_path=()):
    """Returns the command prefix that runs the compiled classes."""
    library_directory = max(glob.glob(os.path.join(CHECKOUT, ".tenure/build/*/lib")), key=os.path.getmtime)
    class_path = ":".join([os.path.abspath("classes"), library_directory + "/*", *extra_class_path])
    subprocess.run([find_jdk() + "/bin/javac", "-J-XX:TieredStopAtLevel=1", "-J-XX:+UseSerialGC", "-proc:none", "-nowarn", "-d", "classes", "-cp", class_path,
                    *[os.path.join(SOURCE_DIRECTORY, path) for path in source_paths]], check=True)
    return [find_jdk() + "/bin/java", "-Xmx400m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "--enable-native-access=ALL-UNNAMED", "-cp", class_path]


def run_case(find_violation):
    """find_violation returns a description of the wrong behavior, or None."""
    try:
        violation = find_violation()
    except Exception:
        traceback.print_exc()
        print("ERROR the script failed")
        sys.exit(2)
    print("FAIL " + violation if violation else "PASS", flush=True)
    sys.exit(1 if violation else 0)
