"""The directory that is copied to every machine: programs, credentials and the cluster file."""
import json
import shutil
import subprocess
from dataclasses import dataclass
from pathlib import Path

from .inventory import MANAGER_PORT, NODE_PORT, Inventory

TOOL_DIRECTORY = Path(__file__).resolve().parent.parent
CHECKOUT = TOOL_DIRECTORY.parent.parent


@dataclass(frozen=True)
class Bundle:
    directory: Path
    inventory: Inventory

    @staticmethod
    def load(directory: Path) -> "Bundle":
        return Bundle(directory, Inventory.load(directory / "inventory.toml"))

    @property
    def launcher(self) -> Path:
        return self.directory / "tenure/bin/tenure"

    @property
    def previous_launcher(self) -> Path:
        return self.directory / "previous/bin/tenure"

    @property
    def security_directory(self) -> Path:
        return self.directory / "security"

    def list_admin_options(self) -> list[str]:
        return [f"--ca-file={self.security_directory}/ca.pem", f"--certificate-file={self.security_directory}/admin.pem"]

    def list_worker_options(self) -> list[str]:
        return [f"--ca-file={self.security_directory}/ca.pem", f"--access-token-file={self.security_directory}/worker.token"]

    def run_tenure(self, *arguments: object, check: bool = True) -> str:
        return subprocess.run([self.launcher, *map(str, arguments)], stdout=subprocess.PIPE, text=True, check=check).stdout

    def write_cluster_file(self, file: Path, data_directory: Path, addresses: list[str]) -> None:
        inventory = self.inventory
        memory = {"memory": inventory.host_memory} if inventory.host_memory else {}
        hosts = [{"name": inventory.get_host_name(address), "address": address, "zone": f"zone{inventory.get_zone(address)}", "manager": address in inventory.list_managers()} | memory
                 for address in addresses]
        cluster = {"partitions": inventory.partitions, "nodes_per_host": inventory.nodes_per_host, "node_port": NODE_PORT, "manager_port": MANAGER_PORT,
                   "security_dir": str(self.security_directory), "data_dir": str(data_directory), "hosts": hosts}
        cluster |= {"process_per_node": True} if inventory.process_per_node else {}
        # JSON is a subset of YAML.
        file.write_text(json.dumps(cluster | ({"settings": inventory.settings} if inventory.settings else {}), indent=1))


def build_distribution(checkout: Path, directory: Path) -> None:
    subprocess.run(["mvn", "--batch-mode", "--quiet", "package", "-Pdistribution", "-pl", "cli", "-am", "-Dquick", "-Dmaven.test.skip"], cwd=checkout, check=True)
    directory.mkdir(parents=True)
    archive = max((checkout / "cli/target").glob("tenure-*.tar.gz"), key=lambda file: file.stat().st_mtime)
    subprocess.run(["tar", "-xzf", archive, "-C", directory, "--strip-components=1"], check=True)


def prepare_bundle(inventory_file: Path, directory: Path, previous_checkout: Path | None) -> None:
    """Builds this checkout into `directory`. Existing credentials are kept, so that the new build can open the same cluster."""
    bundle = Bundle(directory, Inventory.load(inventory_file))
    for name, checkout in (("tenure", CHECKOUT), ("previous", previous_checkout)):
        shutil.rmtree(directory / name, ignore_errors=True)
        if checkout:
            build_distribution(checkout, directory / name)
    shutil.copytree(TOOL_DIRECTORY, directory, dirs_exist_ok=True, ignore=shutil.ignore_patterns("__pycache__", "*.c", "*.toml"))
    shutil.copyfile(inventory_file, directory / "inventory.toml")
    subprocess.run(["gcc", "-O2", "-o", directory / "floor", TOOL_DIRECTORY / "floor.c", "-lm", "-lpthread"], check=True)
    subprocess.run(["gcc", "-O2", "-shared", "-fPIC", "-o", directory / "delay_sync.so", CHECKOUT / "tools/bench/delay_sync.c"], check=True)
    if not bundle.security_directory.exists():
        security = f"--security-dir={bundle.security_directory}"
        bundle.run_tenure("security", "init", security, "--hosts", ",".join(bundle.inventory.list_machines()))
        bundle.run_tenure("security", "role", "worker", security, "--read=bench/", "--write=bench/", "--lock=bench/", "--feed=")
        (bundle.security_directory / "worker.token").write_text(bundle.run_tenure("security", "token", "worker", "--role=worker", security))
