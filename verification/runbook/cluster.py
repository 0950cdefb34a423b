"""A cluster of `tenure host run` processes on loopback, and the Prometheus that scrapes it."""

import contextlib
import json
import os
import re
import shutil
import signal
import struct
import subprocess
import threading
import time
import urllib.parse
import urllib.request
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any, Self

PROJECT_DIRECTORY = Path(__file__).resolve().parents[2]
SHIM_SOURCE = PROJECT_DIRECTORY / "verification/src/main/resources/io/tenure/verification/harness/fault_shim.c"
SHIM_PORTS_OFFSET = 16
SHIM_CONTROL_BYTES = SHIM_PORTS_OFFSET + 2 * 65536
PORTS_PER_CLUSTER = 10
HTTP_PORT_OFFSET = 500
MANAGER_PORT_OFFSET = 5
MANAGER_HOSTS = "abc"
NOISY_ALERTS = "TenureSlowSync|TenureCommitsDelayed"
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))

# Set by a signal, so that each drill ends and stops its processes.
INTERRUPTED = threading.Event()


def wait_until(description: str, condition: Callable[[], object], timeout: float = 240) -> None:
    deadline = time.monotonic() + timeout
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"not within {timeout} s: {description}")
        if INTERRUPTED.wait(0.5):
            raise InterruptedError(f"interrupted before: {description}")


class Cluster:
    """Hosts are named by one letter. Each has one node, and its own copy of the cluster file and the security files."""

    def __init__(self, directory: Path, base_port: int, real_time: bool) -> None:
        self.directory = directory
        self.base_port = base_port
        self.real_time = real_time
        self.hosts = ""
        self.zone_count = 1
        self.config: dict[str, Any] = {}
        self.environment = dict(os.environ)
        self.seconds_by_alert: dict[str, float] = {}
        self.incident_time = time.monotonic()
        self.processes: list[subprocess.Popen[bytes]] = []

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for process in self.processes:
            self.kill_process_group(process)
        for pid_file in self.directory.glob("?/*/pid"):
            with contextlib.suppress(OSError, ValueError):
                pid = int(pid_file.read_text())
                if str(self.directory).encode() in Path(f"/proc/{pid}/cmdline").read_bytes():
                    os.kill(pid, signal.SIGKILL)

    def start(
        self,
        hosts: str = "abc",
        partitions: int = 8,
        secure: bool = False,
        disk_faults: bool = False,
        zone_count: int = 1,
        standby_of: Self | None = None,
        **settings: str,
    ) -> None:
        self.zone_count = zone_count
        self.hosts = hosts
        self.config = {"partitions": partitions, "settings": {"primary_balance_delay": "1s", **settings}}
        self.environment["TENURE_ENDPOINTS"] = ",".join(f"127.0.0.1:{self.get_node_port(host)}" for host in hosts)
        if secure:
            self.create_security_files()
        if disk_faults:
            subprocess.run(["cc", "-shared", "-fPIC", "-O2", "-o", self.directory / "shim.so", SHIM_SOURCE], check=True)
        for host in hosts:
            (self.directory / host).mkdir()
            if secure:
                shutil.copytree(self.directory / "security", self.directory / host / "security")
            self.write_cluster_file(host)
            environment = self.create_shim_environment(host) if disk_faults else {}
            self.start_tenure(f"host-{host}", "host", "run", *self.get_host_options(host), **environment)
        self.start_prometheus(secure)
        site_options = ["--standby-of", standby_of.environment["TENURE_ENDPOINTS"]] if standby_of else []
        self.run("init", "--cluster-file", self.directory / "a/cluster.yaml", "--timeout", "2m", *site_options)
        self.wait_for_healthy()
        self.run("put", "stored", "before the incident")
        wait_until("Prometheus scrapes every process", lambda: self.query("min(up)") == [1])
        # Else a drill could take an alert of the start-up for its own. A busy machine has slow syncs.
        wait_until(
            "no alert is active",
            lambda: self.query("max(tenure_healthy)") == [1] and not self.query(f'ALERTS{{alertname!~"{NOISY_ALERTS}"}}'),
        )
        self.incident_time = time.monotonic()

    def create_security_files(self) -> None:
        self.run("security", "init", "--security-dir", "security", "--hosts", "127.0.0.1")
        self.run("security", "role", "monitoring", "--metrics", "--security-dir", "security")
        token = self.run("security", "token", "prometheus", "--role", "monitoring", "--security-dir", "security")
        (self.directory / "prometheus.token").write_text(token)
        self.environment["TENURE_CA_FILE"] = str(self.directory / "security/ca.pem")
        self.environment["TENURE_CERTIFICATE_FILE"] = str(self.directory / "security/admin.pem")

    def write_cluster_file(self, host: str) -> None:
        security_directory = self.directory / host / "security"
        security = {"security_dir": str(security_directory)} if security_directory.exists() else {"insecure": True}
        hosts = [
            {
                "name": name,
                "address": "127.0.0.1",
                **({"zone": f"zone-{self.hosts.index(name) % self.zone_count}"} if self.zone_count > 1 else {}),
                "manager": name in MANAGER_HOSTS,
                "memory": "2GiB",
                "data_dir": str(self.directory / name),
                "node_port": self.get_node_port(name),
                "manager_port": self.get_node_port(name) + MANAGER_PORT_OFFSET,
            }
            for name in self.hosts
        ]
        (self.directory / host / "cluster.yaml").write_text(
            json.dumps({**self.config, **security, "hosts": hosts}, indent=1)
        )

    def create_shim_environment(self, host: str) -> dict[str, str]:
        state_directory = self.directory / f"shim-{host}"
        (state_directory / "undo").mkdir(parents=True)
        (state_directory / "control").write_bytes(bytes(SHIM_CONTROL_BYTES))
        return {
            "LD_PRELOAD": str(self.directory / "shim.so"),
            "FAULT_SHIM_STATE": str(state_directory),
            "FAULT_SHIM_DATA": str(self.get_data_directory(host)),
        }

    def set_disk_fault(self, host: str, sync_delay_millis: int = 0, full: bool = False) -> None:
        with (self.directory / f"shim-{host}/control").open("r+b") as control:
            control.write(struct.pack("iii", sync_delay_millis, 0, full))

    def redirect_connections(self, host: str, port: int, proxy_port: int) -> None:
        """Affects the host's new connections. The cluster needs `disk_faults`."""
        with (self.directory / f"shim-{host}/control").open("r+b") as control:
            control.seek(SHIM_PORTS_OFFSET + 2 * port)
            control.write(struct.pack("H", proxy_port))

    def start_prometheus(self, secure: bool) -> None:
        rules = (PROJECT_DIRECTORY / "deploy/prometheus/alerts.yaml").read_text()
        (self.directory / "alerts.yaml").write_text(
            rules if self.real_time else re.sub(r"(?m)^( +for:) \w+$", r"\1 3s", rules)
        )
        ports = [self.get_node_port(host) for host in self.hosts]
        ports += [self.get_node_port(host) + MANAGER_PORT_OFFSET for host in MANAGER_HOSTS]
        job: dict[str, Any] = {
            "job_name": "tenure",
            "static_configs": [{"targets": [f"127.0.0.1:{port + HTTP_PORT_OFFSET}" for port in ports]}],
        }
        if secure:
            job |= {
                "scheme": "https",
                "tls_config": {"ca_file": "security/ca.pem"},
                "authorization": {"credentials_file": "prometheus.token"},
            }
        interval = "15s" if self.real_time else "7s"
        config = {
            "global": {"scrape_interval": interval, "evaluation_interval": "2s"},
            "rule_files": ["alerts.yaml"],
            "scrape_configs": [job],
        }
        (self.directory / "prometheus.yaml").write_text(json.dumps(config))
        self.start_process(
            "prometheus",
            [
                "prometheus",
                "--config.file=prometheus.yaml",
                "--storage.tsdb.path=metrics",
                f"--web.listen-address={self.get_prometheus_address()}",
            ],
        )
        wait_until("Prometheus starts", lambda: "Server is ready" in (self.directory / "prometheus.log").read_text())

    def get_prometheus_address(self) -> str:
        return f"127.0.0.1:{self.base_port + PORTS_PER_CLUSTER - 1}"

    def get_node_port(self, host: str) -> int:
        return self.base_port + self.hosts.index(host)

    def get_data_directory(self, host: str, process: str = "node-0") -> Path:
        return self.directory / host / process

    def get_host_options(self, host: str) -> list[str]:
        return ["--cluster-file", str(self.directory / host / "cluster.yaml"), "--name", host]

    def get_pid(self, host: str, process: str = "node-0") -> int:
        return int((self.get_data_directory(host, process) / "pid").read_text())

    def read_log(self, host: str, process: str = "node-0") -> str:
        return (self.get_data_directory(host, process) / "server.log").read_text()

    def start_process(
        self, log_name: str, command: Sequence[str | Path], **environment: str
    ) -> subprocess.Popen[bytes]:
        with (self.directory / f"{log_name}.log").open("ab") as log:
            process = subprocess.Popen(
                command,
                cwd=self.directory,
                env=self.environment | environment,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        self.processes.append(process)
        return process

    def start_tenure(self, log_name: str, *arguments: str, **environment: str) -> subprocess.Popen[bytes]:
        return self.start_process(log_name, [PROJECT_DIRECTORY / "tenure", *arguments], **environment)

    @staticmethod
    def kill_process_group(process: subprocess.Popen[bytes]) -> None:
        if process.poll() is None:
            os.killpg(process.pid, signal.SIGKILL)
            process.wait()

    def run(self, *arguments: str | Path, exit_codes: Sequence[int] = (0,)) -> str:
        """Runs a `tenure` command, and returns its standard output."""
        result = subprocess.run(
            [PROJECT_DIRECTORY / "tenure", *arguments],
            cwd=self.directory,
            env=self.environment,
            capture_output=True,
            text=True,
            timeout=900,
            check=False,
        )
        transcript = (
            f"$ tenure {' '.join(map(str, arguments))}\n{result.stdout}{result.stderr}[exit code {result.returncode}]\n"
        )
        with (self.directory / "commands.log").open("a") as log:
            log.write(transcript)
        if result.returncode not in exit_codes:
            raise AssertionError(f"expected an exit code in {exit_codes}:\n{transcript}")
        return result.stdout

    def control_processes(self, action: str, hosts: str, process: str = "node-0") -> None:
        for host in hosts:
            self.run("host", action, process, *self.get_host_options(host))

    def change_setting(self, key: str, value: str, hosts: str) -> None:
        """The rolling restart of docs/deployment.md."""
        self.config["settings"][key] = value
        for host in hosts:
            self.write_cluster_file(host)
            self.control_processes("restart", host)
            self.run("status", "--wait", "5m")

    def fetch_status(self) -> dict[str, Any]:
        status: dict[str, Any] = json.loads(self.run("status", "--json", exit_codes=(0, 3)) or "{}")
        return status

    def wait_for_status(self, expected_text: str) -> None:
        wait_until(
            f"tenure status shows '{expected_text}'", lambda: expected_text in self.run("status", exit_codes=(0, 3))
        )

    def wait_for_healthy(self) -> None:
        wait_until("the cluster is healthy", lambda: self.fetch_status().get("health") == "healthy")

    def query(self, expression: str) -> list[float]:
        return [float(series["value"][1]) for series in self.fetch_series(expression)]

    def query_labels(self, expression: str) -> list[dict[str, str]]:
        return [series["metric"] for series in self.fetch_series(expression)]

    def fetch_series(self, expression: str) -> list[dict[str, Any]]:
        url = f"http://{self.get_prometheus_address()}/api/v1/query?query={urllib.parse.quote(expression)}"
        with OPENER.open(url, timeout=30) as response:
            return list(json.load(response)["data"]["result"])

    def is_firing(self, alert: str) -> bool:
        return bool(self.query(f'ALERTS{{alertname="{alert}", alertstate="firing"}}'))

    def wait_for_alert(self, alert: str, step: Callable[[], object] = lambda: None) -> None:
        """Repeats `step` until the alert fires."""

        def check_alert() -> bool:
            if self.is_firing(alert):
                return True
            step()
            return False

        wait_until(f"{alert} fires", check_alert, timeout=5400 if self.real_time else 600)
        self.seconds_by_alert.setdefault(alert, time.monotonic() - self.incident_time)

    def check_recovery(self, *alerts: str) -> None:
        """Checks that the cluster is healthy with its data, and that the alerts end."""
        self.wait_for_healthy()
        assert self.run("get", "stored").strip() == "before the incident"
        wait_until(f"{alerts} end", lambda: not any(map(self.is_firing, alerts)))
        self.incident_time = time.monotonic()

    def send_request(self, method: str, path: str, body: bytes, host: str = "a") -> bool:
        """Returns whether the request succeeded."""
        url = f"http://127.0.0.1:{self.get_node_port(host) + HTTP_PORT_OFFSET}{path}"
        try:
            OPENER.open(
                urllib.request.Request(url, body, {"Content-Type": "application/json"}, method=method), timeout=15
            ).close()
        except OSError:
            return False
        return True

    @contextlib.contextmanager
    def run_load(self, send: Callable[[int], object], interval: float = 0.05) -> Iterator[None]:
        """Calls `send` with rising numbers in the background."""
        stopped = threading.Event()

        def send_until_stopped() -> None:
            number = 0
            while not stopped.wait(interval):
                send(number := number + 1)

        thread = threading.Thread(target=send_until_stopped)
        thread.start()
        try:
            yield
        finally:
            stopped.set()
            thread.join()

    def run_writes(self, value_bytes: int = 100) -> contextlib.AbstractContextManager[None]:
        return self.run_load(
            lambda number: self.send_request("PUT", f"/v1/keys/load/{number % 64}", os.urandom(value_bytes))
        )
