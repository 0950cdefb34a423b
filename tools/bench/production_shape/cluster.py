"""Starts three machines' worth of servers, each confined to its own CPUs and memory."""
import contextlib
import json
import os
import re
import subprocess
import sys
import time
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

NODE_COUNT = 3
MANAGER_PORT_OFFSET = 100
START_TIMEOUT_SECONDS = 300
COMPETITOR_SCRIPT = """
import time
while True:
    end_time = time.thread_time() + 0.004
    start_time = time.monotonic()
    while time.thread_time() < end_time:
        pass
    time.sleep(max(0, start_time + 0.02 - time.monotonic()))
"""


@dataclass(frozen=True)
class Shape:
    launcher: Path
    cores_per_node: int
    memory_gib: float
    partition_count: int
    base_port: int
    secure: bool
    settings: Sequence[str]
    node_java_options: str
    nodes_per_host: int = 1
    process_per_node: bool = False
    scatter_width: int | None = None
    manager_settings: Sequence[str] = ()


def pin_command(cores: Sequence[int], command: Sequence[object]) -> list[str]:
    return ["taskset", "-c", ",".join(map(str, cores)), *map(str, command)]


def create_memory_group(name: str, limit_bytes: int, cleanup: contextlib.ExitStack) -> Path:
    """Creates a cgroup whose limit also covers the page cache."""
    version_1 = re.search(r"^\d+:memory:/(.*)$", Path("/proc/self/cgroup").read_text(), re.MULTILINE)
    # In version 2, a cgroup that has processes cannot limit its children.
    group = Path("/sys/fs/cgroup/memory", version_1[1], name) if version_1 else Path("/sys/fs/cgroup", name)
    try:
        group.mkdir()
        cleanup.callback(group.rmdir)
        (group / ("memory.limit_in_bytes" if version_1 else "memory.max")).write_text(str(limit_bytes))
    except OSError as error:
        raise SystemExit(f"cannot limit memory through {group}: {error.strerror}; run as root") from error
    return group


class Cluster:
    """The nodes of host i and manager i share one set of CPUs and one memory limit, from their start."""

    def __init__(self, shape: Shape, cores: Sequence[int], directory: Path, cleanup: contextlib.ExitStack) -> None:
        self.shape, self.directory, self.cleanup = shape, directory, cleanup
        self.node_cores = [cores[index * shape.cores_per_node * shape.nodes_per_host :][: shape.cores_per_node * shape.nodes_per_host] for index in range(NODE_COUNT)]
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.memory_groups: list[Path] = []
        security = directory / "security"
        self.server_options = [f"--security-dir={security}"] if shape.secure else []
        self.credentials = [f"--ca-file={security}/ca.pem", f"--certificate-file={security}/admin.pem"] if shape.secure else []
        self.client_options = ["--endpoints", ",".join(self.list_addresses(0)), *self.credentials]

    def list_addresses(self, port_offset: int) -> list[str]:
        return [f"127.0.0.1:{self.shape.base_port + port_offset + index * self.shape.nodes_per_host}" for index in range(NODE_COUNT)]

    def list_node_process_ids(self) -> list[int]:
        return [process.pid for name, process in self.processes.items() if name.startswith("node-")]

    def list_process_names(self, host_index: int) -> list[str]:
        return [name for name in self.processes if name.split("-")[1] == str(host_index)]

    def run_command(self, *arguments: object, check: bool = True) -> str:
        return subprocess.run([self.shape.launcher, *map(str, arguments)], stdout=subprocess.PIPE, stderr=None if check else subprocess.DEVNULL, text=True, check=check).stdout

    def start(self) -> None:
        is_new = not (self.directory / "manager-0").exists()
        self.run_command("--version")  # Builds before any server's CPU time counts.
        if is_new and self.shape.secure:
            self.run_command("security", "init", *self.server_options, "--hosts", "127.0.0.1")
        managers = self.list_addresses(MANAGER_PORT_OFFSET)
        for index in range(NODE_COUNT):
            group = create_memory_group(f"tenure-{os.getpid()}-{index}", round(self.shape.memory_gib * self.shape.nodes_per_host * 2**30), self.cleanup)
            self.memory_groups.append(group)
            self.start_server("manager", f"manager-{index}", index, "", "--listen", managers[index], *(f"--set={setting}" for setting in self.shape.manager_settings))
            self.start_nodes(index)
        if is_new:
            options = ["--nodes", NODE_COUNT * self.shape.nodes_per_host] if self.shape.nodes_per_host > 1 else []
            options += [] if self.shape.scatter_width is None else ["--scatter-width", self.shape.scatter_width]
            self.run_command("init", "--managers", ",".join(managers), "--partitions", self.shape.partition_count * self.shape.nodes_per_host, *options, *self.credentials)
        self.wait_until_healthy()

    def start_nodes(self, index: int) -> None:
        managers = self.list_addresses(MANAGER_PORT_OFFSET)
        node_count = self.shape.nodes_per_host
        process_count = node_count if self.shape.process_per_node else 1
        # As under `tenure host run`, a host's JVMs divide its memory and its compiler threads.
        share_options = f"-XX:MaxRAM={round(self.shape.memory_gib * 1024)}m -XX:CICompilerCount=2" if process_count > 1 else ""
        for offset in range(process_count):
            name = f"node-{index}-{offset}" if process_count > 1 else f"node-{index}"
            java_options = f"-Xlog:async -Xlog:gc:{self.directory}/gc-{name}.log:timemillis:filecount=0 {share_options} {self.shape.node_java_options}"
            self.start_server("node", name, index, java_options, "--name", name, "--host", f"host-{index}", "--managers", ",".join(managers),
                              "--listen", f"127.0.0.1:{self.shape.base_port + index * node_count + offset}",
                              *([f"--nodes={node_count}"] if node_count > process_count else []), *(f"--set={setting}" for setting in self.shape.settings))

    def start_server(self, role: str, name: str, index: int, java_options: str, *options: str) -> None:
        command = [self.shape.launcher, role, "run", "--data-dir", self.directory / name, *self.server_options, *options]
        with open(self.directory / f"{name}.log", "a") as log:
            process = subprocess.Popen(
                ["sh", "-c", 'echo $$ >"$0" && exec "$@"', self.memory_groups[index] / "cgroup.procs", *pin_command(self.node_cores[index], command)],
                stdout=log, stderr=log, env=os.environ | {"TENURE_JAVA_OPTS": java_options})
        self.cleanup.enter_context(process)
        self.cleanup.callback(process.kill)
        self.processes[name] = process

    def start_competitors(self, cleanup: contextlib.ExitStack) -> None:
        """Starts a process on each server CPU that takes a fifth of its time."""
        for core in (core for cores in self.node_cores for core in cores):
            cleanup.callback(cleanup.enter_context(subprocess.Popen(pin_command([core], [sys.executable, "-c", COMPETITOR_SCRIPT]))).kill)

    def check_processes(self) -> None:
        for name, process in self.processes.items():
            if process.poll() is not None:
                raise SystemExit(f"{name} exited with code {process.returncode}; its log ends with:\n{(self.directory / f'{name}.log').read_text()[-1500:]}")

    def wait_until_healthy(self) -> None:
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while json.loads(self.run_command("status", "--json", *self.client_options, check=False) or "{}").get("health") != "healthy":
            self.check_processes()
            if time.monotonic() > deadline:
                raise SystemExit(f"the cluster is not healthy after {START_TIMEOUT_SECONDS} s")
            time.sleep(1)
