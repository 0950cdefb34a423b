"""Optional probes of a trial's measured time: the kernel's counters, and async-profiler."""
import collections
import contextlib
import os
import platform
import signal
import subprocess
import zipfile
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

PROFILER_ARTIFACT = "tools.profiler:async-profiler:4.1"
PROFILER_JAVA_OPTIONS = "-XX:+UnlockDiagnosticVMOptions -XX:+DebugNonSafepoints"
PROFILER_DIRECTORY = Path(__file__).resolve().parents[3] / ".tenure/async-profiler"

LOOP_TRACEPOINTS = {
    "polls": ("syscalls:sys_enter_epoll_wait", "syscalls:sys_enter_epoll_pwait2"),
    "sends": ("syscalls:sys_enter_sendto", "syscalls:sys_enter_writev"),
    "receives": ("syscalls:sys_enter_recvfrom",),
    "futex calls": ("syscalls:sys_enter_futex",),
}
NODE_TRACEPOINTS = {
    "packets": ("net:net_dev_xmit",),
    "syncs": ("syscalls:sys_enter_fdatasync",),
    "context switches": ("context-switches",),
}


@contextlib.contextmanager
def count_events(tracepoints: Mapping[str, Sequence[str]], target_option: str, target_ids: Sequence[int], counts: collections.Counter[str]) -> Iterator[None]:
    """Adds the events of the processes (--pid) or threads (--tid) to counts, under the keys of tracepoints."""
    labels = {event: label for label, events in tracepoints.items() for event in events}
    command = ["perf", "stat", "-x,", "-e", ",".join(labels), target_option, ",".join(map(str, target_ids))]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as perf:
        try:
            yield
        finally:
            perf.send_signal(signal.SIGINT)
        output = perf.communicate()[1]
    rows = [fields for line in output.splitlines() if len(fields := line.split(",")) > 2 and fields[2] in labels]
    if not rows:
        raise SystemExit(f"perf reported no counters:\n{output}")
    for count, _, event, *_ in rows:
        counts[labels[event]] += int(count) if count.isdigit() else 0


def find_loop_threads(process_id: int) -> list[int]:
    return [int(task.name) for task in Path(f"/proc/{process_id}/task").iterdir() if (task / "comm").read_text().strip().endswith("-loop")]


def fetch_profiler() -> Path:
    """Returns the profiler's native library, which Maven downloads on first use."""
    member = {"x86_64": "linux-x64", "aarch64": "linux-arm64"}[platform.machine()] + "/libasyncProfiler.so"
    if not (PROFILER_DIRECTORY / member).exists():
        PROFILER_DIRECTORY.mkdir(parents=True, exist_ok=True)
        subprocess.run(["mvn", "-B", "-q", "dependency:copy", f"-Dartifact={PROFILER_ARTIFACT}", "-DoutputDirectory=."], cwd=PROFILER_DIRECTORY, check=True)
        with zipfile.ZipFile(next(PROFILER_DIRECTORY.glob("*.jar"))) as jar:
            jar.extract(member, PROFILER_DIRECTORY)
    return PROFILER_DIRECTORY / member


@contextlib.contextmanager
def profile_process(process_id: int, event: str, output_path: Path) -> Iterator[None]:
    """Writes collapsed stacks, each of which starts with its thread's name."""
    jcmd = Path(f"/proc/{process_id}/exe").resolve().with_name("jcmd")

    def control_profiler(options: str) -> None:
        subprocess.run([jcmd, "-J-Xint", str(process_id), "JVMTI.agent_load", fetch_profiler(), f'"{options}"'], stdout=subprocess.DEVNULL, check=True)

    control_profiler(f"start,quiet,event={event},threads" + ("" if event == "alloc" else ",interval=1ms"))
    yield
    control_profiler(f"stop,quiet,collapsed,threads,file={output_path}" + (",total" if event == "alloc" else ""))


def measure_heap_bytes(process_id: int) -> int:
    """Counts the live objects, which pauses the process."""
    jcmd = Path(f"/proc/{process_id}/exe").resolve().with_name("jcmd")
    return int(subprocess.run([jcmd, str(process_id), "GC.class_histogram"], stdout=subprocess.PIPE, text=True, check=True).stdout.split()[-1])


def read_cpu_seconds(process_id: int) -> float:
    return sum(map(int, Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()[11:13])) / os.sysconf("SC_CLK_TCK")
