"""The cases of `stress` in which greedy clients run beside a calm one, which holds leases of 1 s."""
import resource
import shlex
import statistics
import subprocess
from functools import partial
from pathlib import Path

SOURCE_FILE = Path(__file__).resolve().parent / "src/test/java/io/tenure/bench/greedy/GreedyClients.java"
CALM_SECONDS, GREEDY_SECONDS, RECOVERY_SECONDS = 5, 12, 8
CALM_WORKLOAD = {
    "clients": 1,
    "leases": {"workers": 30, "period": "1s"},
    "keyspaces": [{"keys": 1000, "values": {"size": 512}, "mix": {"get": 50, "put": 50}, "rate": 1000}],
}
WARMUP_WORKLOAD = {"leases": {"workers": 300, "period": "1s"}, "keyspaces": [{"keys": 10_000, "mix": {"get": 50, "put": 50}, "rate": 30_000}]}


def start_greedy_clients(cluster, behavior, *numbers):
    """Returns the process, once it is ready. It runs on the JDK and the jars of the nodes."""
    java = Path(f"/proc/{cluster.read_node_pid(0)}/exe").resolve()
    class_path = shlex.split((cluster.directory / "cluster/node-0/command").read_text().split("CLASSPATH=")[1])[0]
    options = ["-Xmx6g", "-XX:+UseParallelGC", "--enable-native-access=ALL-UNNAMED", "--sun-misc-unsafe-memory-access=allow", "-cp", class_path]
    command = [java, *options, SOURCE_FILE, cluster.get_endpoints(), behavior, GREEDY_SECONDS, *numbers]
    process = cluster.start_process(cluster.get_client_cores()[1:], command, stdin=subprocess.PIPE)
    if process.stdout.readline() != "ready\n":
        raise RuntimeError("the greedy clients did not start")
    return process


def list_p99s(summary):
    return [float("inf") if row["p99_ms"] is None else row["p99_ms"] for row in summary["timeline"]]


def run_backlog_readers(reader_count, cluster):
    """The readers open a backlog of 40 s together. They and its writer share no process or core with the calm client."""
    cluster.start_servers("--partitions", 64)
    cluster.generator_cores = cluster.get_client_cores()[1:]
    backlog_seconds, margin_seconds = 40, 3
    keyspace = {"keys": 20_000, "zipf": 0, "values": {"size": 700}, "mix": {"put": 1}, "rate": 4500}
    workload = {"keyspaces": [keyspace], "readers": [{"count": reader_count, "start_delay": f"{backlog_seconds}s"}]}
    readers = cluster.start_generator(workload, "--key-prefix", "backlog/", "--warmup", "0s", "--duration", "10m")
    for _ in range(backlog_seconds - 2 * CALM_SECONDS - margin_seconds):
        readers.stdout.readline()  # One row per second.
    cluster.generator_cores = cluster.get_client_cores()[:1]
    summary = cluster.run_workload(CALM_WORKLOAD, warmup=CALM_SECONDS, duration=CALM_SECONDS + margin_seconds + GREEDY_SECONDS)
    readers.kill()
    if not (read_count := cluster.read_counter("feed_backlog_reads")):
        raise RuntimeError("the readers caused no log read")
    p99s = list_p99s(summary)
    calm_p99, backlog_p99 = statistics.median(p99s[:CALM_SECONDS]), statistics.median(p99s[-GREEDY_SECONDS:])
    return summary, f"p99 {calm_p99:.1f} to {backlog_p99:.1f}; {read_count} log reads"


def run_greedy(behavior, client_count, load, value_bytes, key_count, cluster, heap="1g", descriptor_limit=None):
    """The row has the calm client's figures. Its note compares the p99 of its median seconds."""
    heap_options = [f"--node-java-option=-Xm{bound}{heap}" for bound in "sx"]
    limit_descriptors = descriptor_limit and partial(resource.setrlimit, resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    cluster.start_servers("--partitions", 64, "--set", "retention_bytes=128MiB", *heap_options, preexec_fn=limit_descriptors)
    cluster.run_workload(WARMUP_WORKLOAD, warmup=6, duration=1)  # Compiles the servers' code.
    greedy = start_greedy_clients(cluster, behavior, client_count, load, value_bytes, key_count)
    cluster.generator_cores = cluster.get_client_cores()[:1]
    actions = {CALM_SECONDS - 1: lambda: print(file=greedy.stdin, flush=True)}
    summary = cluster.run_workload(CALM_WORKLOAD, warmup=5, duration=CALM_SECONDS + GREEDY_SECONDS + RECOVERY_SECONDS, actions=actions)
    p99s = list_p99s(summary)
    calm_p99 = statistics.median(p99s[:CALM_SECONDS])
    greedy_p99 = statistics.median(p99s[CALM_SECONDS + 1 : CALM_SECONDS + GREEDY_SECONDS])
    recovery_p99s = p99s[CALM_SECONDS + GREEDY_SECONDS :]
    recovery = next((f"calm after {index} s" for index, p99 in enumerate(recovery_p99s) if p99 <= 2 * calm_p99), "not recovered")
    return summary, f"p99 {calm_p99:.1f} to {greedy_p99:.1f}, {recovery}; greedy: {greedy.stdout.readline().strip() or 'no events'}"


# The arguments of run_greedy are those of GreedyClients.
GREEDY_CASES = {
    "greedy-gets": partial(run_greedy, "get", 4, 50_000, 512, 100_000),
    "greedy-puts": partial(run_greedy, "put", 4, 20_000, 512, 100_000),
    "greedy-2000": partial(run_greedy, "put", 2000, 16, 512, 100_000),
    "open-puts": partial(run_greedy, "open-put", 20, 20_000, 512, 100_000),
    "large-gets": partial(run_greedy, "get", 200, 8, 2**20, 30),
    "uncached-gets": partial(run_greedy, "get", 200, 8, 2**20, 400),
    "large-puts": partial(run_greedy, "put", 200, 4, 2**20, 100),
    "small-heap": partial(run_greedy, "get", 200, 8, 2**20, 100, heap="256m"),
    "flood": partial(run_greedy, "flood", 6, 100, 512, 1000),
    "unread": partial(run_greedy, "unread", 600, 20, 2**20, 30),
    "partial-frames": partial(run_greedy, "partial", 1500, 1, 3 * 2**20, 1),
    "backlog-60": partial(run_backlog_readers, 60),
    "idle-sockets": partial(run_greedy, "idle", 9000, 1, 1, 1, descriptor_limit=1024),
}
