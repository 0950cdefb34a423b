"""Traces the threads that requests wait for with perf, and names the cause of each long wait."""
import bisect
import collections
import contextlib
import re
import signal
import subprocess
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path

MIN_STALL_SECONDS = 0.002
SAMPLE_SECONDS = 0.0005
STACK_JAVA_OPTIONS = "-XX:+PreserveFramePointer"
CRITICAL_THREADS = {"loop": "-loop", "journal": "journal-sync", "reader": "state-reader"}
POLL_CALLS = ("epoll_wait", "epoll_pwait2")
EVENT_LINE = re.compile(r"\s*(-?\d+) +\[(\d+)\] +([\d.]+): +\w+:(\w+): ?(.*)")
SWITCH_FIELDS = re.compile(r"prev_comm=(.*) prev_pid=(\d+) .*prev_state=(\S+) ==> .* next_pid=(\d+) ")


@dataclass
class ThreadState:
    role: str
    # The start of the current iteration or sync, and its seconds off the CPU by cause.
    span_start: float = 0
    waits: dict[str, float] = field(default_factory=lambda: collections.defaultdict(float))
    blocked_time: float = 0
    blocked_cause: str = ""
    runnable_time: float = 0


@dataclass(frozen=True)
class Stall:
    cause: str
    thread_id: int
    start: float
    end: float


def find_critical_threads(process_ids: Sequence[int]) -> dict[int, str]:
    return {int(task.name): role for process_id in process_ids for task in Path(f"/proc/{process_id}/task").iterdir()
            for role, pattern in CRITICAL_THREADS.items() if pattern in (task / "comm").read_text()}


@contextlib.contextmanager
def record_trace(process_ids: Sequence[int], roles: dict[int, str], cores: Sequence[int], directory: Path) -> Iterator[None]:
    def format_filter(field_name: str, *selected_roles: str) -> str:
        return " || ".join(f"{field_name} == {thread_id}" for thread_id, role in roles.items() if role in selected_roles)

    filters = {"sched:sched_switch": f"CPU >= {min(cores)} && CPU <= {max(cores)}", "sched:sched_wakeup": format_filter("pid", *CRITICAL_THREADS)}
    for edge in "enter", "exit":
        filters |= {f"syscalls:sys_{edge}_{call}": format_filter("common_pid", "loop") for call in POLL_CALLS}
        filters[f"syscalls:sys_{edge}_fdatasync"] = format_filter("common_pid", "journal")
    record = ["perf", "record", "-q", "-k", "CLOCK_MONOTONIC", "--no-buildid", "--no-bpf-event", "-o"]
    loop_ids = ",".join(str(thread_id) for thread_id, role in roles.items() if role == "loop")
    with (subprocess.Popen([*record, directory / "events", "-a", *(word for event, text in filters.items() for word in ("-e", event, "--filter", text))]) as events,
          subprocess.Popen([*record, directory / "samples", "-g", "-e", "cpu-clock", "-c", str(int(SAMPLE_SECONDS * 1e9)), "-t", loop_ids]) as samples):
        try:
            yield
        finally:
            events.send_signal(signal.SIGINT)
            samples.send_signal(signal.SIGINT)
    for process_id in process_ids:
        subprocess.run([Path(f"/proc/{process_id}/exe").resolve().with_name("jcmd"), str(process_id), "Compiler.perfmap"], stdout=subprocess.DEVNULL, check=True)


def read_perf_script(path: Path, fields: str) -> Iterator[str]:
    with subprocess.Popen(["perf", "script", "-i", path, "--no-inline", "-F", fields], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True, errors="replace") as perf:
        yield from perf.stdout or ()


def list_stalls(roles: dict[int, str], directory: Path) -> tuple[list[Stall], float]:
    """Returns the long iterations, syncs and run-queue waits, and the trace's length in seconds."""
    threads = {thread_id: ThreadState(role) for thread_id, role in roles.items()}
    # For each CPU, the end time and thread name of its recent time slices.
    slices: dict[int, collections.deque[tuple[float, str]]] = collections.defaultdict(lambda: collections.deque(maxlen=200))
    node_thread_ids = {task.name for thread_id in roles for task in Path(f"/proc/{thread_id}/task").iterdir()}
    stalls: list[Stall] = []
    first_time = now = 0.0
    for line in read_perf_script(directory / "events", "tid,cpu,time,event,trace"):
        if not (match := EVENT_LINE.match(line)):
            continue
        thread_id, cpu, now, event = int(match[1]), int(match[2]), float(match[3]), match[4]
        first_time = first_time or now
        if event == "sched_switch" and (switch := SWITCH_FIELDS.match(match[5])):
            name = re.sub(r"[@#/].*", "", switch[1])
            slices[cpu].append((now, name if switch[2] in node_thread_ids else f"foreign {name}"))
            if thread := threads.get(int(switch[2])):
                is_runnable = switch[3].startswith("R")
                thread.runnable_time, thread.blocked_time = (now, 0) if is_runnable else (0, now)
                thread.blocked_cause = "waited for I/O" if switch[3].startswith("D") else "slept"
            if (thread := threads.get(int(switch[4]))) and thread.runnable_time:
                if now - thread.runnable_time > MIN_STALL_SECONDS / 10:
                    cause = f"queued behind {select_longest_slice(slices[cpu], thread.runnable_time)}"
                    thread.waits[cause] += now - thread.runnable_time
                    if not thread.span_start and now - thread.runnable_time > MIN_STALL_SECONDS:
                        stalls.append(Stall(f"{thread.role} {cause}", int(switch[4]), thread.runnable_time, now))
                thread.runnable_time = 0
        elif event == "sched_wakeup" and (woken := re.search(r" pid=(\d+)", match[5])) and (thread := threads[int(woken[1])]).blocked_time:
            thread.waits[thread.blocked_cause] += now - thread.blocked_time
            thread.runnable_time, thread.blocked_time = now, 0
        elif event.startswith("sys_") and (thread := threads.get(thread_id)):
            # An iteration lies between two polls, and a sync inside its system call.
            if event.startswith("sys_exit") == (thread.role == "loop"):
                thread.span_start = now
                thread.waits.clear()
            elif thread.span_start:
                if now - thread.span_start > MIN_STALL_SECONDS:
                    thread.waits["ran"] = now - thread.span_start - sum(thread.waits.values())
                    stalls.append(Stall(f"{thread.role} {select_largest(thread.waits)}", thread_id, thread.span_start, now))
                thread.span_start = 0
    return stalls, now - first_time


def select_longest_slice(slices: collections.deque[tuple[float, str]], start_time: float) -> str:
    seconds: dict[str, float] = collections.defaultdict(float)
    for end_time, name in slices:
        if end_time > start_time:
            seconds[name] += end_time - start_time
            start_time = end_time
    return select_largest(seconds)


def select_largest(seconds: dict[str, float]) -> str:
    return max(seconds, key=lambda name: seconds[name])


def count_stalled_frames(stalls: Sequence[Stall], directory: Path) -> tuple[collections.Counter[str], collections.Counter[str]]:
    """Counts the samples that contain each function, inside the stalls and outside. The key "" counts all."""
    spans = sorted((stall.thread_id, stall.start, stall.end) for stall in stalls)
    inside: collections.Counter[str] = collections.Counter()
    outside: collections.Counter[str] = collections.Counter()
    counts, frames = outside, set[str]()
    for line in read_perf_script(directory / "samples", "tid,time,ip,sym"):
        if header := re.match(r" *(\d+) +([\d.]+):", line):
            counts.update(frames)
            thread_id, now = int(header[1]), float(header[2])
            index = bisect.bisect(spans, (thread_id, now)) - 1
            counts, frames = inside if index >= 0 and spans[index][0] == thread_id and now <= spans[index][2] else outside, {""}
        elif frame := re.search(r"([\w$]+[.:]+)?[\w$<>]+(?=\(|$)", line.strip()):
            frames.add(frame[0])
    return inside, outside


def print_stalls(roles: dict[int, str], directory: Path) -> None:
    stalls, trace_seconds = list_stalls(roles, directory)
    durations: dict[str, list[float]] = collections.defaultdict(list)
    for stall in stalls:
        durations[stall.cause].append(stall.end - stall.start)
    print(f"  stalls over {MIN_STALL_SECONDS * 1000:.0f} ms, as % of the time (% in those over 5 ms, count, longest in ms):",
          "; ".join(f"{cause} {100 * sum(seconds) / trace_seconds:.2f} ({100 * sum(value for value in seconds if value > 0.005) / trace_seconds:.2f}, {len(seconds)}, {max(seconds) * 1000:.0f})"
                    for cause, seconds in sorted(durations.items(), key=lambda item: -sum(item[1]))[:12]))
    running_stalls = [stall for stall in stalls if stall.cause == "loop ran"]
    inside, outside = count_stalled_frames(running_stalls, directory)
    if inside:
        excess = {name: count / inside[""] - outside[name] / max(1, outside[""]) for name, count in inside.items()}
        # Time without samples was taken by the host.
        print(f"  samples cover {100 * inside[''] * SAMPLE_SECONDS / sum(stall.end - stall.start for stall in running_stalls):.0f}% of 'loop ran'. Its excess over other iterations, in %:",
              ", ".join(f"{name} {100 * excess[name]:.0f}" for name in sorted(excess, key=lambda name: -excess[name])[:25]))
