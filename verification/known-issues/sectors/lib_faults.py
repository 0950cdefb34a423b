"""Disk faults of lib_shim.c, and checks of the stored data."""
from pathlib import Path

from lib_cluster import *

WHOLE_FILE = "0 999999999999"
SMALL_SEGMENTS = ["--set", "checkpoint_interval=500ms", "--set", "journal_segment_bytes=1MiB"]


def set_faults(server: Server, *rules: str) -> None:
    Path(server.name + ".new").write_text("".join(rule + "\n" for rule in rules))
    os.rename(server.name + ".new", server.name + ".control.faults")


def read_feed(cluster: Cluster, *options: str) -> tuple[int, int]:
    """Returns the exit code and the number of changes."""
    Path("output").write_text("")
    result = cluster.run_command("feed", "--json", "--until-caught-up", *options, "--exec", "cut -c1-80 >>output", timeout_seconds=60)
    change_count = len(Path("output").read_text().splitlines())
    log(f"feed {options}: exit code {result.returncode}, {change_count} changes", result.stderr.strip()[-300:])
    return result.returncode, change_count


def print_warnings(server: Server, line_count: int = 8) -> None:
    lines = [line for line in server.read_log().splitlines() if '"INFO"' not in line]
    for line in lines[-line_count:]:
        print("   ", server.name, line[:420], flush=True)
