"""Incidents of named consumers."""

import json
import os
import signal

from .cluster import Cluster, wait_until
from .storage_drills import SMALL_SEGMENTS


def drill_stalled_consumer(cluster: Cluster) -> None:
    """The consumer's program retries one change for ever."""
    cluster.start(partitions=1)
    program = "cat >batch; while grep -q poison batch; do sleep 1; done; cat batch >>output"
    command = ("feed", "--consumer", "billing", "--prefix", "order/", "--exec", program)
    cluster.run(*command, "--until-caught-up")
    instance = cluster.start_tenure("consumer", *command)
    cluster.run("put", "order/1", "poison")
    cluster.run("put", "order/2", "valid")
    cluster.wait_for_alert("TenureConsumerStalled")
    cluster.wait_for_status("consumer billing is")

    cluster.run("consumer", "shards", "billing")
    change_id = json.loads((cluster.directory / "batch").read_text().splitlines()[0])["id"]
    os.killpg(instance.pid, signal.SIGTERM)
    instance.wait()
    cluster.run("consumer", "skip", "billing", change_id)
    cluster.start_tenure("consumer", *command)
    output = cluster.directory / "output"
    wait_until("the next change is processed", lambda: output.exists() and "order/2" in output.read_text())
    cluster.check_recovery("TenureConsumerStalled")


def drill_stopped_consumer(cluster: Cluster) -> None:
    cluster.start()
    command = ("feed", "--consumer", "billing", "--exec", "cat")
    cluster.run(*command, "--until-caught-up")
    cluster.wait_for_alert("TenureConsumerHasNoInstance")
    cluster.start_tenure("consumer", *command)
    cluster.check_recovery("TenureConsumerHasNoInstance")


def drill_lost_history(cluster: Cluster) -> None:
    cluster.start(partitions=2, retention="90s", **SMALL_SEGMENTS)
    command = ("feed", "--consumer", "billing", "--exec", "cat", "--until-caught-up")
    cluster.run(*command)
    with cluster.run_writes(value_bytes=4 << 10):
        cluster.wait_for_alert("TenureConsumerAtRisk")
        cluster.run("consumer", "show", "billing")
        cluster.wait_for_alert("TenureConsumerLostHistory")
    cluster.run(*command, exit_codes=(1,))
    cluster.run("consumer", "delete", "billing")
    assert '"stored"' in cluster.run(*command, "--from", "snapshot")
    cluster.start_tenure("consumer", *command[:-1])
    cluster.check_recovery("TenureConsumerAtRisk", "TenureConsumerLostHistory")
