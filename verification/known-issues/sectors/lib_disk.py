"""Gives nodes small disks of their own. Mounting needs root."""
import atexit
import os
import subprocess
import sys


def get_option(name: str, default: str) -> str:
    return next((argument.split("=", 1)[1] for argument in sys.argv[3:] if argument.startswith(f"--{name}=")), default)


def mount_tmpfs(path: str, size_mebibytes: int) -> None:
    os.makedirs(path, exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size_mebibytes}m", "tmpfs", path], check=True)
    atexit.register(subprocess.run, ["umount", "--lazy", os.path.abspath(path)])


def get_free_mebibytes(path: str) -> float:
    statistics = os.statvfs(path)
    return statistics.f_bavail * statistics.f_frsize / 2**20


def fill_disk(path: str, free_mebibytes: float) -> None:
    """Grows the file path/filler until free_mebibytes remain, as another program would."""
    with open(os.path.join(path, "filler"), "ab") as file:
        byte_count = int((get_free_mebibytes(path) - free_mebibytes) * 2**20)
        if byte_count > 0:
            os.posix_fallocate(file.fileno(), file.tell(), byte_count)
