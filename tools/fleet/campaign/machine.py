"""Starts, signals and stops the processes of one machine."""
import contextlib
import http.client
import json
import os
import shutil
import signal
import socket
import ssl
import subprocess
import time
from collections.abc import Callable, Mapping
from pathlib import Path

from .bundle import Bundle
from .inventory import GATEWAY_PORT, HTTP_PORT_OFFSET, NODE_PORT

START_TIMEOUT_SECONDS = 300


def wait_until(description: str, condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise SystemExit(f"'{description}' is still false after {START_TIMEOUT_SECONDS} s")
        time.sleep(0.2)


def sleep_until(unix_seconds: float) -> None:
    time.sleep(max(0, unix_seconds - time.time()))


class Machine:
    def __init__(self, bundle: Bundle, address: str) -> None:
        self.bundle, self.inventory, self.address = bundle, bundle.inventory, address
        if address not in self.inventory.list_machines():
            raise SystemExit(f"--address is '{address}', which is not in the inventory")
        self.directory = Path(self.inventory.data_directory, address)
        self.host_directory = self.directory / "host"
        self.cluster_file = self.directory / "cluster.yaml"
        self.sync_delay_file = self.directory / "delay-syncs"
        self.start_seconds_file = self.directory / "start-seconds.txt"
        self.upgraded_marker = self.directory / "upgraded"
        self.is_collector = address == self.inventory.get_collector()
        self.tls_context = ssl.create_default_context(cafile=bundle.security_directory / "ca.pem")
        self.tls_context.load_cert_chain(bundle.security_directory / "admin.pem")
        self.directory.mkdir(parents=True, exist_ok=True)
        # The first placement waits for every node in the file that `init` reads.
        bundle.write_cluster_file(self.cluster_file, self.host_directory, self.inventory.list_hosts() if address in self.inventory.spares else self.inventory.servers)

    def start(self) -> None:
        if not (self.bundle.directory / "tenure/classes.aot").exists():
            self.bundle.run_tenure("create-cache")
        start_time = time.monotonic()
        if self.address in self.inventory.servers or self.host_directory.exists():
            self.start_host()
        if self.is_collector:
            self.initialize_cluster()
        if self.address in self.inventory.servers:
            wait_until("the nodes are ready", lambda: all(self.fetch_text(self.address, NODE_PORT + HTTP_PORT_OFFSET + index, "/readyz") for index in range(self.inventory.nodes_per_host)))
            self.start_seconds_file.write_text(str(time.monotonic() - start_time))
        if self.address in self.inventory.list_generators():
            wait_until("the cluster is healthy", lambda: json.loads(self.run_admin_command("status", "--json") or "{}").get("health") == "healthy")
        if self.address in self.inventory.workers:
            self.start_gateway()

    def stop(self, delete_data: bool) -> None:
        self.kill_processes()
        if delete_data:
            shutil.rmtree(self.directory)

    def get_server_launcher(self) -> Path:
        return self.bundle.previous_launcher if self.bundle.previous_launcher.exists() and not self.upgraded_marker.exists() else self.bundle.launcher

    def start_host(self) -> None:
        # Only the machine of the slow-disk fault pays for the library that delays its syncs.
        is_slowed = self.address == self.inventory.servers[-1]
        environment = {"LD_PRELOAD": str(self.bundle.directory / "delay_sync.so"), "DELAY_SYNC_FILE": str(self.sync_delay_file)} if is_slowed else {}
        self.start_process("host", environment, "host", "run", f"--cluster-file={self.cluster_file}", f"--name={self.inventory.get_host_name(self.address)}")

    def start_gateway(self) -> None:
        self.start_process("gateway", {}, "gateway", "run", f"--listen={self.address}:{GATEWAY_PORT}", f"--endpoints={self.inventory.format_node_endpoints()}",
                           f"--security-dir={self.bundle.security_directory}")

    def start_process(self, name: str, environment: Mapping[str, str], *arguments: str) -> None:
        if self.find_process_id(name) is None:
            with open(self.directory / f"{name}.log", "a") as log:
                process = subprocess.Popen([self.get_server_launcher(), *arguments], stdin=subprocess.DEVNULL, stdout=log, stderr=log, env={**os.environ, **environment}, start_new_session=True)
            (self.directory / f"{name}.pid").write_text(str(process.pid))

    def initialize_cluster(self) -> None:
        marker = self.directory / "initialized"
        if not marker.exists():
            wait_until("the cluster is created", lambda: subprocess.run([self.get_server_launcher(), "init", f"--cluster-file={self.cluster_file}", *self.bundle.list_admin_options()]).returncode == 0)
            marker.touch()

    def run_admin_command(self, *arguments: str) -> str:
        return self.bundle.run_tenure(*arguments, f"--endpoints={self.inventory.format_node_endpoints()}", *self.bundle.list_admin_options(), check=False)

    def fetch_text(self, address: str, port: int, path: str) -> str:
        """Returns the body of a GET as an admin, or no text after an error."""
        with contextlib.suppress(OSError, http.client.HTTPException), contextlib.closing(http.client.HTTPSConnection(address, port, timeout=1, context=self.tls_context)) as connection:
            connection.request("GET", path)
            response = connection.getresponse()
            return response.read().decode() if response.status == 200 else ""
        return ""

    def read_key(self, key: str) -> str:
        return str(json.loads(self.fetch_text(self.address, NODE_PORT + HTTP_PORT_OFFSET, f"/v1/keys/{key}") or "{}").get("value", ""))

    def list_process_ids(self) -> dict[str, int]:
        """Returns the running supervisor, gateway, manager and nodes by name, the supervisor first."""
        names = ["host", "gateway", *sorted(file.parent.name for file in self.host_directory.glob("*/pid"))]
        return {name: process_id for name in names if (process_id := self.find_process_id(name))}

    def find_process_id(self, name: str) -> int | None:
        file = self.directory / f"{name}.pid" if name in ("host", "gateway") else self.host_directory / name / "pid"
        with contextlib.suppress(OSError, ValueError):
            process_id = int(file.read_text())
            # The id of an ended process may have been reused.
            if bytes(self.bundle.directory) in Path(f"/proc/{process_id}/cmdline").read_bytes():
                return process_id
        return None

    def send_signal(self, name: str, signal_number: int) -> None:
        if process_id := self.find_process_id(name):
            with contextlib.suppress(ProcessLookupError):
                os.kill(process_id, signal_number)

    def kill_processes(self) -> None:
        for name in self.list_process_ids():
            self.send_signal(name, signal.SIGKILL)
        wait_until("the processes have ended", lambda: not self.list_process_ids())

    def restart_host(self) -> None:
        self.send_signal("host", signal.SIGTERM)
        wait_until("the processes have ended", lambda: not self.list_process_ids())
        self.start_host()

    def restart_gateway(self) -> None:
        self.send_signal("gateway", signal.SIGTERM)
        wait_until("the gateway has ended", lambda: not self.list_process_ids())
        self.start_gateway()

    def set_packets_dropped(self, addresses: list[str], dropped: bool) -> None:
        """Routes `addresses` to the loopback device, which discards their packets without an error."""
        commands = "".join(f"route {'add' if dropped else 'delete'} {socket.gethostbyname(address)}/32 dev lo\n" for address in addresses if address != self.address)
        subprocess.run(["ip", "-batch", "-"], input=commands, text=True, check=True)
