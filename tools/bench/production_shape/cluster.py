"""Starts three machines' worth of servers, each confined to its own CPUs and memory."""
import contextlib
import json
import os
import re
import subprocess
import time
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

NODE_COUNT = 3
MANAGER_PORT_OFFSET = 100
START_TIMEOUT_SECONDS = 300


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
    """Node i and manager i share one set of CPUs and one memory limit, from their start."""

    def __init__(self, shape: Shape, cores: Sequence[int], directory: Path, cleanup: contextlib.ExitStack) -> None:
        self.shape, self.directory, self.cleanup = shape, directory, cleanup
        self.node_cores = [cores[index * shape.cores_per_node :][: shape.cores_per_node] for index in range(NODE_COUNT)]
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        security = directory / "security"
        self.server_options = [f"--security-dir={security}"] if shape.secure else []
        self.credentials = [f"--ca-file={security}/ca.pem", f"--certificate-file={security}/admin.pem"] if shape.secure else []
        self.client_options = ["--endpoints", ",".join(self.list_addresses(0)), *self.credentials]

    def list_addresses(self, port_offset: int) -> list[str]:
        return [f"127.0.0.1:{self.shape.base_port + port_offset + index}" for index in range(NODE_COUNT)]

    def list_node_process_ids(self) -> list[int]:
        return [self.processes[f"node-{index}"].pid for index in range(NODE_COUNT)]

    def run_command(self, *arguments: object, check: bool = True) -> str:
        return subprocess.run([self.shape.launcher, *map(str, arguments)], stdout=subprocess.PIPE, stderr=None if check else subprocess.DEVNULL, text=True, check=check).stdout

    def start(self) -> None:
        is_new = not (self.directory / "manager-0").exists()
        self.run_command("--version")  # Builds before any server's CPU time counts.
        if is_new and self.shape.secure:
            self.run_command("security", "init", *self.server_options, "--hosts", "127.0.0.1")
        managers = self.list_addresses(MANAGER_PORT_OFFSET)
        for index, address in enumerate(self.list_addresses(0)):
            group = create_memory_group(f"tenure-{os.getpid()}-{index}", round(self.shape.memory_gib * 2**30), self.cleanup)
            self.start_server("manager", index, group, "", "--listen", managers[index])
            java_options = f"-Xlog:async -Xlog:gc:{self.directory}/gc-{index}.log:timemillis:filecount=0 {self.shape.node_java_options}"
            self.start_server("node", index, group, java_options, "--name", f"node-{index}", "--host", f"host-{index}", "--listen", address,
                              "--managers", ",".join(managers), *(f"--set={setting}" for setting in self.shape.settings))
        if is_new:
            self.run_command("init", "--managers", ",".join(managers), "--partitions", self.shape.partition_count, *self.credentials)
        self.wait_until_healthy()

    def start_server(self, role: str, index: int, group: Path, java_options: str, *options: str) -> None:
        name = f"{role}-{index}"
        command = [self.shape.launcher, role, "run", "--data-dir", self.directory / name, *self.server_options, *options]
        with open(self.directory / f"{name}.log", "a") as log:
            process = subprocess.Popen(
                ["sh", "-c", 'echo $$ >"$0" && exec "$@"', group / "cgroup.procs", *pin_command(self.node_cores[index], command)],
                stdout=log, stderr=log, env=os.environ | {"TENURE_JAVA_OPTS": java_options})
        self.cleanup.enter_context(process)
        self.cleanup.callback(process.kill)
        self.processes[name] = process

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
