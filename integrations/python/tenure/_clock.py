"""The clock of all deadlines."""

import sys
import time

# A timed wait does not count a suspend, so a thread that waits for a deadline reads the clock this often.
MAX_WAIT_SECONDS = 0.25


def read_wall_milliseconds() -> int:
    return time.time_ns() // 1_000_000


def read_clock() -> float:
    """Returns seconds that include a suspend of the machine. NTP may slew them by 10%."""
    if sys.platform == "linux":
        return time.clock_gettime(time.CLOCK_BOOTTIME)
    elif sys.platform == "darwin":
        return time.clock_gettime(time.CLOCK_MONOTONIC)
    else:
        return time.monotonic()
