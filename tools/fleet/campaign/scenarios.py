"""The faults of each scenario. Every machine runs every fault, and acts only if it is affected."""
import contextlib
import dataclasses
import json
import os
import shutil
import signal
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from .inventory import ZONE_COUNT
from .machine import Machine, sleep_until, wait_until
from .samples import is_manager_leader
from .stages import find_hottest_key

HOTTEST_NODE_PREFIX = "fleet/hottest-node/"
TARGET_LOOKUP_SECONDS = 10


@dataclass(frozen=True)
class Fault:
    """`inject` gets the fault's Unix time a little in advance. `window_seconds` lasts until the next fault."""

    name: str
    window_seconds: int
    inject: Callable[[Machine, float], None]


@dataclass(frozen=True)
class Scenario:
    name: str
    calm_seconds: int
    faults: tuple[Fault, ...] = ()
    # False if the operator cuts the servers' power, which also ends this program there.
    includes_hosts: bool = True

    def get_duration_seconds(self) -> int:
        return self.calm_seconds + sum(fault.window_seconds for fault in self.faults)

    def with_duration(self, duration_seconds: int | None) -> "Scenario":
        """Shortens or lengthens the last window."""
        extra_seconds = (duration_seconds or self.get_duration_seconds()) - self.get_duration_seconds()
        if not self.faults:
            return dataclasses.replace(self, calm_seconds=self.calm_seconds + extra_seconds)
        last = dataclasses.replace(self.faults[-1], window_seconds=self.faults[-1].window_seconds + extra_seconds)
        return dataclasses.replace(self, faults=(*self.faults[:-1], last))

    def list_fault_seconds(self) -> list[tuple[int, Fault]]:
        return [(self.calm_seconds + sum(earlier.window_seconds for earlier in self.faults[:index]), fault) for index, fault in enumerate(self.faults)]


@contextlib.contextmanager
def drop_packets(machine: Machine, addresses: list[str]) -> Iterator[None]:
    machine.set_packets_dropped(addresses, True)
    try:
        yield
    finally:
        machine.set_packets_dropped(addresses, False)


def stop_silently(machine: Machine, start_time: float, outage_seconds: int) -> None:
    sleep_until(start_time)
    with drop_packets(machine, machine.inventory.list_machines()):
        machine.kill_processes()
        sleep_until(start_time + outage_seconds)
    machine.start_host()


def pause_process(machine: Machine, name: str, start_time: float, pause_seconds: int) -> None:
    sleep_until(start_time)
    machine.send_signal(name, signal.SIGSTOP)
    time.sleep(pause_seconds)
    machine.send_signal(name, signal.SIGCONT)


def stop_machine(machine: Machine, start_time: float) -> None:
    if machine.address == machine.inventory.servers[-2]:
        stop_silently(machine, start_time, 15)


def kill_gateway(machine: Machine, start_time: float) -> None:
    if machine.address == machine.inventory.workers[-1]:
        sleep_until(start_time)
        machine.kill_processes()
        time.sleep(5)
        machine.start_gateway()


def pause_gateway(machine: Machine, start_time: float) -> None:
    if machine.address == machine.inventory.workers[0]:
        pause_process(machine, "gateway", start_time, 5)


def pause_node(machine: Machine, start_time: float) -> None:
    if machine.address == machine.inventory.servers[-3]:
        pause_process(machine, "node-0", start_time, 5)


def delay_syncs(machine: Machine, start_time: float) -> None:
    if machine.address == machine.inventory.servers[-1]:
        sleep_until(start_time)
        machine.sync_delay_file.write_text("100000")
        time.sleep(15)
        machine.sync_delay_file.unlink()


def fill_disk(machine: Machine, start_time: float) -> None:
    if machine.address == machine.inventory.servers[len(machine.inventory.servers) // 2]:
        sleep_until(start_time)
        with open(machine.directory / "filler", "wb") as filler:
            os.unlink(filler.name)
            os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(machine.directory).free - (128 << 20))
            time.sleep(15)


def stop_manager_leader(machine: Machine, start_time: float) -> None:
    if is_manager_leader(machine):
        stop_silently(machine, start_time, 15)


def cut_off_zone(machine: Machine, start_time: float) -> None:
    inventory = machine.inventory
    zone = [address for address in inventory.list_hosts() if inventory.get_zone(address) == ZONE_COUNT - 1]
    sleep_until(start_time)
    with drop_packets(machine, [address for address in inventory.list_machines() if (address in zone) != (machine.address in zone)]):
        sleep_until(start_time + 20)


def destroy_hottest_machine(machine: Machine, start_time: float) -> None:
    node_key = f"{HOTTEST_NODE_PREFIX}{start_time:.0f}"
    if machine.is_collector:
        key = find_hottest_key(machine)
        machine.run_admin_command("put", node_key, json.loads(machine.run_admin_command("partition", "show", key, "--json"))["primary"])
    elif machine.address in machine.inventory.servers:
        sleep_until(start_time - 1)
        wait_until("the collector has named the hottest node", lambda: bool(machine.read_key(node_key)))
        if machine.read_key(node_key).startswith(machine.inventory.get_host_name(machine.address) + "-"):
            sleep_until(start_time)
            with drop_packets(machine, machine.inventory.list_machines()):
                machine.kill_processes()
                time.sleep(15)
            shutil.rmtree(machine.host_directory)


def start_spares(machine: Machine, start_time: float) -> None:
    if machine.address in machine.inventory.spares:
        sleep_until(start_time)
        machine.start_host()


def restart_zone(zone: int) -> Callable[[Machine, float], None]:
    def restart_host(machine: Machine, start_time: float) -> None:
        if machine.find_process_id("host") and machine.inventory.get_zone(machine.address) == zone:
            sleep_until(start_time)
            machine.restart_host()

    return restart_host


def upgrade_zone(zone: int) -> Callable[[Machine, float], None]:
    def upgrade_host(machine: Machine, start_time: float) -> None:
        if machine.address in machine.inventory.list_hosts() and machine.inventory.get_zone(machine.address) == zone:
            machine.upgraded_marker.touch()
            restart_zone(zone)(machine, start_time)

    return upgrade_host


def upgrade_gateway(machine: Machine, start_time: float) -> None:
    """Restarts a third of the gateways every 10 s."""
    if machine.address in machine.inventory.workers:
        machine.upgraded_marker.touch()
        sleep_until(start_time + machine.inventory.workers.index(machine.address) % 3 * 10)
        machine.restart_gateway()


def finalize_upgrade(machine: Machine, start_time: float) -> None:
    if machine.is_collector:
        sleep_until(start_time)
        print(machine.run_admin_command("upgrade", "finalize"), flush=True)


def stop_all_servers(machine: Machine, start_time: float) -> None:
    if machine.find_process_id("host"):
        stop_silently(machine, start_time, 10)


ZONE_CUT = Fault("a zone is cut off for 20 s", 70, cut_off_zone)
GATEWAY_FAULTS = (Fault("a gateway dies", 20, kill_gateway), Fault("a gateway pauses for 5 s", 20, pause_gateway))
SCENARIOS = {scenario.name: scenario for scenario in (
    Scenario("preload", 5),
    Scenario("calm", 600),
    Scenario("stages", 90),
    Scenario("faults", 30, (
        Fault("a machine dies for 15 s", 45, stop_machine),
        *GATEWAY_FAULTS,
        Fault("a node pauses for 5 s", 25, pause_node),
        Fault("syncs take 100 ms for 15 s", 35, delay_syncs),
        Fault("a disk is full for 15 s", 35, fill_disk),
        Fault("the manager leader's machine dies for 15 s", 45, stop_manager_leader),
        ZONE_CUT,
    )),
    Scenario("gateways", 30, GATEWAY_FAULTS),
    Scenario("zone", 30, (ZONE_CUT,)),
    Scenario("rebuild", 20, (Fault("the hottest partition's machine is destroyed", 260, destroy_hottest_machine),)),
    Scenario("growth", 20, (Fault("the spare machines join", 300, start_spares),)),
    Scenario("restart", 20, tuple(Fault(f"zone {zone} restarts", 60, restart_zone(zone)) for zone in range(ZONE_COUNT))),
    Scenario("upgrade", 30, (
        *(Fault(f"zone {zone} is upgraded", 75, upgrade_zone(zone)) for zone in range(ZONE_COUNT)),
        Fault("the gateways are upgraded", 40, upgrade_gateway),
        Fault("the upgrade is finalized", 30, finalize_upgrade),
    )),
    Scenario("power", 20, (Fault("every server is off for 10 s", 100, stop_all_servers),)),
    Scenario("power-cycle", 20, (Fault("the operator cuts the servers' power", 100, lambda _machine, _start_time: None),), includes_hosts=False),
)}
