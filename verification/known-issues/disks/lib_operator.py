"""Starts Tenure clusters as separate processes, and runs commands and HTTP requests against them."""
import atexit
import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.parse
from collections.abc import Callable, Sequence
from typing import Any

RELEASE_COMMIT = "81ef636"
BULK_COMMANDS = ("backup", "restore", "export", "import", "feed", "scan")
SERVER_JAVA_OPTIONS = "-Xms64m -Xmx500m -XX:TieredStopAtLevel=1"
WORK_DIRECTORY = tempfile.mkdtemp(prefix="tenure-case-")
Process = subprocess.Popen[bytes]
Result = subprocess.CompletedProcess[str]
processes: list[Process] = []
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


@atexit.register
def stop_processes() -> None:
    for process in processes:
        if process.poll() is None:
            os.killpg(process.pid, signal.SIGKILL)
            process.wait()
    if os.environ.get("KEEP_WORK_DIRECTORY"):
        print("work directory:", WORK_DIRECTORY, file=sys.stderr)
    else:
        shutil.rmtree(WORK_DIRECTORY, ignore_errors=True)


def parse_arguments() -> tuple[str, int, bool]:
    """Returns the launcher's path, the base port, and whether --control was passed."""
    return os.path.join(os.path.abspath(sys.argv[1]), "tenure"), int(sys.argv[2]), "--control" in sys.argv[3:]


def run_case(case_function: Callable[[], list[str]]) -> None:
    """Exits with 0 if case_function returns no failure, with 1 if it returns one, and with 2 if it raises."""
    try:
        failures = case_function()
    except Exception:
        traceback.print_exc()
        print("VERDICT: the script failed")
        sys.exit(2)
    print("VERDICT:", "wrong behaviour: " + "; ".join(failures) if failures else "right behaviour")
    sys.exit(1 if failures else 0)


def build_release_launcher(launcher: str) -> str:
    """Returns the launcher of release 0.1.0: that of TENURE_RELEASE_CHECKOUT, or of a new clone of the checkout."""
    directory = os.environ.get("TENURE_RELEASE_CHECKOUT")
    if not directory:
        directory = get_path("release")
        subprocess.run(["git", "clone", "-q", os.path.dirname(launcher), directory], check=True)
        subprocess.run(["git", "-C", directory, "checkout", "-q", RELEASE_COMMIT], check=True)
    release_launcher = os.path.join(directory, "tenure")
    subprocess.run([release_launcher, "--version"], check=True, stdout=subprocess.DEVNULL)
    return release_launcher


def get_path(*names: str) -> str:
    return os.path.join(WORK_DIRECTORY, *names)


def create_environment(java_options: str) -> dict[str, str]:
    return dict(os.environ, TMPDIR=WORK_DIRECTORY, TENURE_JAVA_OPTS=java_options)


def start_process(log_name: str, command: Sequence[object], java_options: str = SERVER_JAVA_OPTIONS) -> Process:
    with open(get_path(log_name + ".log"), "ab") as log_file:
        processes.append(subprocess.Popen([str(word) for word in command], env=create_environment(java_options), cwd=WORK_DIRECTORY,
                                          stdin=subprocess.DEVNULL, stdout=log_file, stderr=subprocess.STDOUT, start_new_session=True))
    return processes[-1]


def read_log(log_name: str) -> str:
    with open(get_path(log_name + ".log"), errors="replace") as log_file:
        return log_file.read()


def run_command(launcher: str, *arguments: object, timeout_seconds: float = 180, input_text: str = "") -> Result:
    return subprocess.run([launcher, *map(str, arguments)], capture_output=True, encoding="utf-8", errors="replace", timeout=timeout_seconds,
                          cwd=WORK_DIRECTORY, env=create_environment("-Xmx600m" if arguments[0] in BULK_COMMANDS else ""), input=input_text)


def print_result(result: Result) -> Result:
    print(f"$ tenure {' '.join(result.args[1:])}\n{result.stdout[-2000:]}{result.stderr[-1500:]}[exit code {result.returncode}]", flush=True)
    return result


def require_success(result: Result) -> str:
    assert result.returncode == 0, f"{result.args[1:]} exited with {result.returncode}: {result.stdout[-1500:]} {result.stderr[-1000:]}"
    return result.stdout


def parse_lines(text: str) -> list[Any]:
    return [json.loads(line) for line in text.split("\n") if line]


def wait_until(predicate: Callable[[], object], timeout_seconds: float) -> bool:
    deadline = time.monotonic() + timeout_seconds
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.2)
    return True


def format_time(unix_seconds: float) -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(unix_seconds)) + f".{int(unix_seconds % 1 * 1000):03d}Z"


def quote_key(key: str) -> str:
    return urllib.parse.quote(key, safe="")


def kill_process(process: Process) -> None:
    process.kill()
    process.wait()


class Cluster:
    """Node i listens on base_port + i, and manager i on base_port + 10 + i. Each serves HTTP 500 ports higher."""

    def __init__(self, launcher: str, name: str, base_port: int, node_count: int = 3, manager_count: int = 1,
                 node_options: Sequence[str] = (), manager_options: Sequence[str] = ()) -> None:
        self.launcher, self.name, self.base_port = launcher, name, base_port
        self.node_count, self.manager_count = node_count, manager_count
        self.node_options, self.manager_options = node_options, manager_options
        self.manager_addresses = ",".join(self.get_manager_address(index) for index in range(manager_count))
        self.nodes: dict[int, Process] = {}
        self.managers: dict[int, Process] = {}

    def get_manager_address(self, index: int) -> str:
        return f"127.0.0.1:{self.base_port + 10 + index}"

    def list_running_nodes(self) -> list[int]:
        return [index for index, process in list(self.nodes.items()) if process.poll() is None]

    def get_endpoints(self) -> str:
        return ",".join(f"127.0.0.1:{self.base_port + index}" for index in self.list_running_nodes())

    def get_node_directory(self, index: int) -> str:
        return get_path(f"{self.name}-node-{index}")

    def start_manager(self, index: int) -> None:
        name = f"{self.name}-manager-{index}"
        self.managers[index] = start_process(name, [self.launcher, "manager", "run", "--data-dir", name, "--listen",
                                                    self.get_manager_address(index), *self.manager_options])

    def start_node(self, index: int) -> None:
        name = f"{self.name}-node-{index}"
        self.nodes[index] = start_process(name, [self.launcher, "node", "run", "--name", f"node-{index}", "--host", f"host-{index}",
                                                 "--data-dir", name, "--listen", f"127.0.0.1:{self.base_port + index}",
                                                 "--managers", self.manager_addresses, *self.node_options])

    def start_servers(self) -> None:
        for index in range(self.manager_count):
            self.start_manager(index)
        for index in range(self.node_count):
            self.start_node(index)

    def create_cluster(self, *init_options: str, partition_count: int = 8) -> "Cluster":
        self.start_servers()
        require_success(run_command(self.launcher, "init", "--managers", self.manager_addresses, "--partitions", partition_count,
                                    "--nodes", self.node_count, "--timeout", "60s", *init_options))
        self.wait_for_health()
        return self

    def stop_servers(self, signal_number: int = signal.SIGTERM) -> None:
        for group in (self.nodes, self.managers):
            for process in group.values():
                process.send_signal(signal_number)
            for process in group.values():
                process.wait(40)

    def run_cli(self, *arguments: object, input_text: str = "") -> Result:
        return run_command(self.launcher, *arguments, "--endpoints", self.get_endpoints(), input_text=input_text)

    def start_cli(self, log_name: str, *arguments: object) -> Process:
        return start_process(log_name, [self.launcher, *arguments, "--endpoints", self.get_endpoints()])

    def get_status(self) -> Any:
        return json.loads(self.run_cli("status", "--json").stdout or "{}")

    def wait_for_health(self, timeout_seconds: float = 90) -> None:
        assert wait_until(lambda: self.get_status().get("health") == "healthy", timeout_seconds), \
            f"cluster {self.name} is not healthy after {timeout_seconds} s: {self.run_cli('status').stdout}"

    def send_request(self, method: str, path: str, body: Any = None, node_index: int | None = None,
                     headers: dict[str, str] | None = None) -> tuple[int, Any]:
        """Returns the status and the parsed body. The status is 0 after a connection error or a timeout."""
        index = self.list_running_nodes()[0] if node_index is None else node_index
        connection = http.client.HTTPConnection("127.0.0.1", self.base_port + 500 + index, timeout=15)
        try:
            connection.request(method, path, json.dumps(body) if isinstance(body, dict) else body,
                               {"Content-Type": "application/json", **(headers or {})})
            response = connection.getresponse()
            content = response.read()
            return response.status, json.loads(content) if content.startswith(b"{") else content
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)
        finally:
            connection.close()

    def put_key(self, key: str, value: str, query: str = "") -> int:
        status, body = self.send_request("PUT", f"/v1/keys/{quote_key(key)}{query}", value)
        assert status == 200, f"put of {key!r} has status {status}: {body}"
        return int(body["version"])

    def scan_keys(self, prefix: str = "") -> dict[str, str]:
        rows = parse_lines(require_success(self.run_cli("scan", prefix, "--json")))
        return {row["key"]: row.get("value", row.get("value_base64")) for row in rows}
