"""Runs an image's file system in namespaces and cgroups, as a container runtime would. Needs root."""
import contextlib
import itertools
import json
import os
import re
import signal
import subprocess
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

BRIDGE_ADDRESS = "10.244.0.1"
QUOTA_PERIOD_MICROS = 100_000

SANDBOX_NUMBERS = itertools.count(2)


def run_ip(arguments: str, prefix: Sequence[str] = ()) -> None:
    subprocess.run([*prefix, "ip", *arguments.split()], check=True)


def create_bridge() -> None:
    """The calling process must have a network namespace of its own."""
    for arguments in ("link set lo up", "link add pods type bridge", f"address add {BRIDGE_ADDRESS}/24 dev pods", "link set pods up"):
        run_ip(arguments)


class Image:
    def __init__(self, archive: Path, directory: Path) -> None:
        layout = f"{directory}/layout:image"
        subprocess.run(["skopeo", "--insecure-policy", "copy", "--quiet", f"oci-archive:{archive}", f"oci:{layout}"], check=True)
        subprocess.run(["umoci", "raw", "unpack", "--image", layout, directory / "root"], check=True)
        self.root = directory / "root"
        self.config = json.loads(subprocess.check_output(["skopeo", "inspect", "--config", f"oci:{layout}"]))["config"]


@dataclass(frozen=True)
class Limits:
    cpu_count: float | None
    memory_bytes: int | None


class Sandbox:
    """A pod's network namespace, with an address that no earlier pod had, and its cgroups."""

    def __init__(self, image: Image, limits: Limits) -> None:
        self.image = image
        self.cleanup = contextlib.ExitStack()
        self.process: subprocess.Popen[bytes] | None = None
        self.groups: set[Path] = set()
        number = next(SANDBOX_NUMBERS)
        self.address = BRIDGE_ADDRESS.removesuffix("1") + str(number)
        owner = self.cleanup.enter_context(subprocess.Popen(["unshare", "--net", "sh", "-c", "echo && exec cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        assert owner.stdout and owner.stdout.readline()
        self.network_prefix = ["nsenter", f"--net=/proc/{owner.pid}/ns/net"]
        run_ip(f"link add pod{number} up master pods type veth peer name eth0 netns {owner.pid}")
        for arguments in ("link set lo up", f"address add {self.address}/24 dev eth0", "link set eth0 up"):
            run_ip(arguments, self.network_prefix)
        name = f"tenure-pod-{os.getpid()}-{number}"
        if limits.memory_bytes:
            self.limit_resource("memory", name, {"memory.limit_in_bytes": limits.memory_bytes, "memory.max": limits.memory_bytes})
        if limits.cpu_count:
            quota_micros = int(limits.cpu_count * QUOTA_PERIOD_MICROS)
            self.limit_resource("cpu", name, {"cpu.cfs_quota_us": quota_micros, "cpu.max": quota_micros})

    def limit_resource(self, controller: str, name: str, values_by_file: dict[str, int]) -> None:
        """Writes the one of the files that this cgroup version has."""
        version_1 = re.search(rf"^\d+:(?:\w+,)*{controller}(?:,\w+)*:/(.*)$", Path("/proc/self/cgroup").read_text(), re.MULTILINE)
        group = Path("/sys/fs/cgroup", controller, version_1[1], name) if version_1 else Path("/sys/fs/cgroup", name)
        if group not in self.groups:
            group.mkdir()
            self.cleanup.callback(group.rmdir)
            self.groups.add(group)
        (file,) = (file for file in values_by_file if (group / file).exists())
        (group / file).write_text(str(values_by_file[file]))

    def start_container(self, command: Sequence[str], environment: dict[str, str], mounts: Sequence[str], log_path: Path) -> None:
        """The command is process 1, without privileges, on a read-only root. mounts has bwrap's options."""
        user, group = self.image.config["User"].split(":")
        variables = {**dict(entry.split("=", 1) for entry in self.image.config["Env"]), **environment}
        join_groups = "".join(f"echo $$ >{group / 'cgroup.procs'} && " for group in self.groups)
        with log_path.open("a") as log:
            self.process = subprocess.Popen(
                ["sh", "-c", join_groups + 'exec "$@"', "sh", *self.network_prefix,
                 "bwrap", "--unshare-pid", "--as-pid-1", "--unshare-ipc", "--new-session", "--ro-bind", self.image.root, "/", "--proc", "/proc", "--dev", "/dev",
                 "--ro-bind", "/sys", "/sys", *mounts, "--chdir", self.image.config["WorkingDir"], "--clearenv",
                 *(word for name, value in variables.items() for word in ("--setenv", name, value)),
                 "setpriv", f"--reuid={user}", f"--regid={group}", "--clear-groups", "--bounding-set=-all", "--inh-caps=-all", "--no-new-privs", *command],
                stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def get_exit_code(self) -> int | None:
        assert self.process
        return self.process.poll()

    def send_signal(self, number: signal.Signals) -> None:
        if self.process and self.process.poll() is None:
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                for pid in Path(f"/proc/{self.process.pid}/task/{self.process.pid}/children").read_text().split():
                    os.kill(int(pid), number)

    def stop_container(self, grace_seconds: float) -> int | None:
        if self.process is None:
            return None
        self.send_signal(signal.SIGTERM)
        with contextlib.suppress(subprocess.TimeoutExpired):
            return self.process.wait(grace_seconds)
        self.send_signal(signal.SIGKILL)
        return self.process.wait()

    def close(self) -> None:
        self.stop_container(0)
        self.cleanup.close()
