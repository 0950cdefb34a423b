"""The machines of a campaign, and the size of its load."""
import tomllib
from dataclasses import dataclass, field
from pathlib import Path

ZONE_COUNT = 3
MAX_MANAGER_COUNT = 5
NODE_PORT = 7400
GATEWAY_PORT = 7450
MANAGER_PORT = 7800
HTTP_PORT_OFFSET = 500
COLLECTION_PORT = 7300


@dataclass(frozen=True)
class Inventory:
    servers: list[str]
    workers: list[str]
    data_directory: str
    partitions: int
    scale: float
    data_scale: float
    clients: int
    readers: list[str] = field(default_factory=list)
    spares: list[str] = field(default_factory=list)
    collector: str = ""
    set_clocks: bool = False
    nodes_per_host: int = 2
    process_per_node: bool = False
    host_memory: str = ""
    settings: dict[str, str] = field(default_factory=dict)

    @staticmethod
    def load(file: Path) -> "Inventory":
        try:
            inventory = Inventory(**tomllib.loads(file.read_text(encoding="utf-8-sig")))
        except (OSError, TypeError, tomllib.TOMLDecodeError) as error:
            raise SystemExit(f"{file}: {error}") from error
        if not inventory.servers or len(inventory.servers) % ZONE_COUNT or not inventory.workers:
            raise SystemExit(f"{file} has {len(inventory.servers)} servers and {len(inventory.workers)} workers; expected a multiple of {ZONE_COUNT}, and at least 1")
        if len(set(inventory.list_machines())) < len(inventory.list_machines()):
            raise SystemExit(f"{file} lists an address twice")
        return inventory

    def list_hosts(self) -> list[str]:
        return self.servers + self.spares

    def list_generators(self) -> list[str]:
        return self.workers + self.readers

    def list_machines(self) -> list[str]:
        return self.list_hosts() + self.list_generators() + ([self.collector] if self.collector else [])

    def get_collector(self) -> str:
        return self.collector or self.workers[0]

    def list_managers(self) -> list[str]:
        return self.servers[:MAX_MANAGER_COUNT]

    def get_zone(self, address: str) -> int:
        return self.list_hosts().index(address) % ZONE_COUNT

    def get_host_name(self, address: str) -> str:
        return f"host{self.list_hosts().index(address)}"

    def format_node_endpoints(self) -> str:
        return ",".join(f"{address}:{NODE_PORT}" for address in self.servers[:12])
