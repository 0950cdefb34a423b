"""Reads the kernel's counters of a machine's and its threads' time, and of its disks and network."""
import collections
import contextlib
import os
import re
from pathlib import Path

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
MEBIBYTE = 1 << 20
THREAD_GROUPS = (("loop", r".*-loop"), ("journal", r"journal-.*"), ("feed", r"feed-.*|socket-offload"), ("store", r"(archive|state)-.*|rocksdb.*"), ("jvm", r"Z[A-Z].*|C[12] .*|VM .*|G1 .*|GC .*|Shenandoah.*"))


def read_machine_counters() -> dict[str, float]:
    user, nice, system, idle, disk_wait, interrupts, soft_interrupts, stolen = (int(field) / TICKS_PER_SECOND for field in Path("/proc/stat").read_text().split()[1:9])
    pages = dict(line.split() for line in Path("/proc/vmstat").read_text().splitlines())
    disks = [(device / "stat").read_text().split() for device in Path("/sys/block").iterdir() if (device / "device").exists()]
    interfaces = [line.partition(":")[2].split() for line in Path("/proc/net/dev").read_text().splitlines()[2:] if not line.strip().startswith("lo:")]
    return {"user_seconds": user + nice, "kernel_seconds": system, "interrupt_seconds": interrupts + soft_interrupts, "disk_wait_seconds": disk_wait, "idle_seconds": idle, "stolen_seconds": stolen,
            "disk_read_mib_total": int(pages["pgpgin"]) / 1024, "disk_written_mib": int(pages["pgpgout"]) / 1024, "disk_busy_seconds": max((int(disk[9]) / 1000 for disk in disks), default=0),
            # A tunnel and its carrier count the same traffic, so these are of the busiest interface.
            "sent_mib": max((int(fields[8]) / MEBIBYTE for fields in interfaces), default=0), "sent_packets": max((int(fields[9]) for fields in interfaces), default=0)}


def read_process_seconds(process_id: int) -> tuple[float, float]:
    """Returns the CPU time in user mode and in the kernel."""
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return int(fields[11]) / TICKS_PER_SECOND, int(fields[12]) / TICKS_PER_SECOND


def read_thread_seconds(process_id: int) -> dict[str, float]:
    """Returns for each group of threads the time that it ran, and the time that it waited for a CPU."""
    seconds: dict[str, float] = collections.defaultdict(float)
    for thread in Path(f"/proc/{process_id}/task").iterdir():
        with contextlib.suppress(OSError):
            name = (thread / "comm").read_text().strip()
            run_nanos, queue_nanos, _ = (thread / "schedstat").read_text().split()
            if group := next((group for group, pattern in THREAD_GROUPS if re.fullmatch(pattern, name)), None):
                seconds[f"{group}_run_seconds"] += int(run_nanos) / 1e9
                seconds[f"{group}_queue_seconds"] += int(queue_nanos) / 1e9
    return seconds
