"""The loss of a site, with three zones and with a standby."""

import contextlib
import json
import os
import signal
from collections.abc import Iterator
from typing import Any

from .cluster import MANAGER_HOSTS, Cluster, wait_until

# These drills have the lowest ports, so no other cluster listens this far above them.
STANDBY_PORT_OFFSET = 400
MAX_LEASE_PERIOD = "10s"


@contextlib.contextmanager
def start_pair(active: Cluster) -> Iterator[Cluster]:
    """Starts `active`, and yields its standby, which has a Prometheus of its own."""
    active.start(max_lease_period=MAX_LEASE_PERIOD)
    (active.directory / "standby").mkdir()
    with Cluster(active.directory / "standby", active.base_port + STANDBY_PORT_OFFSET, active.real_time) as standby:
        standby.seconds_by_alert = active.seconds_by_alert
        standby.start(standby_of=active, disk_faults=True, max_lease_period=MAX_LEASE_PERIOD)
        yield standby


def signal_hosts(cluster: Cluster, hosts: str, signal_number: int) -> None:
    for host in hosts:
        os.kill(cluster.get_pid(host), signal_number)
        if host in MANAGER_HOSTS:
            os.kill(cluster.get_pid(host, "manager"), signal_number)


def run_json(cluster: Cluster, *arguments: str) -> dict[str, Any]:
    result: dict[str, Any] = json.loads(cluster.run(*arguments, "--json"))
    return result


def drill_zone_lost(cluster: Cluster) -> None:
    cluster.start("abcde", zone_count=3)
    token = run_json(cluster, "lock", "acquire", "press", "--ttl", "1h")["token"]
    signal_hosts(cluster, "ad", signal.SIGSTOP)
    cluster.wait_for_alert("TenureNodeDown")
    assert cluster.fetch_status()["unavailable_partitions"] == 0
    cluster.run("put", "fenced", "value", "--lock", "press", "--token", str(token))
    signal_hosts(cluster, "ad", signal.SIGCONT)
    cluster.check_recovery("TenureNodeDown")


def drill_site_lost(cluster: Cluster) -> None:
    with start_pair(cluster) as standby:
        token = run_json(cluster, "lock", "acquire", "press", "--ttl", MAX_LEASE_PERIOD)["token"]
        signal_hosts(cluster, "abc", signal.SIGSTOP)
        standby.wait_for_alert("TenureSiteUnreachable")
        assert run_json(standby, "site", "status")["promotable"]
        standby.run("site", "promote", "--accept-data-loss")
        standby.wait_for_alert("TenureGrantsWithheld")
        standby.run("lock", "acquire", "press", exit_codes=(3,))

        cluster.control_processes("stop", "abc")
        standby.run("site", "confirm-stopped")
        assert run_json(standby, "lock", "acquire", "press", "--timeout", "30s")["token"] > token
        standby.wait_for_alert("TenureNoStandby")

        cluster.control_processes("restart", "abc", "manager")
        cluster.control_processes("start", "abc")
        cluster.wait_for_status("this site is retired")
        cluster.run("site", "attach")
        # The lease may have expired at the old site while it was stopping.
        for file in cluster.directory.glob("?/node-0/journal/lost-records-*"):
            file.rename(cluster.directory / f"{file.parts[-4]}-{file.name}")
        standby.check_recovery("TenureSiteUnreachable", "TenureGrantsWithheld", "TenureNoStandby")
        standby.run("site", "switchover", "--timeout", "30s")
        assert run_json(cluster, "site", "status")["role"] == "active"
        cluster.check_recovery()


def drill_standby_lost(cluster: Cluster) -> None:
    with start_pair(cluster) as standby:
        with cluster.run_writes():
            for host in standby.hosts:
                standby.set_disk_fault(host, sync_delay_millis=15_000)
            cluster.wait_for_alert("TenureStandbyLagging")
            for host in standby.hosts:
                standby.set_disk_fault(host)
            cluster.check_recovery("TenureStandbyLagging")

        standby.control_processes("stop", "abc")
        cluster.wait_for_alert("TenureSiteUnreachable")
        for host in cluster.hosts:
            os.kill(cluster.get_pid(host), signal.SIGKILL)
        cluster.wait_for_status("restarted partitions wait for its answer")
        cluster.run("site", "detach")
        cluster.check_recovery("TenureSiteUnreachable")

        standby.control_processes("start", "abc")
        standby.wait_for_status("the standby was detached")
        standby.run("site", "attach")
        wait_until("the active site has a standby", lambda: run_json(cluster, "site", "status")["promotable"])
        cluster.check_recovery()
