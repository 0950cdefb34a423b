"""Copies each machine's result files to the collector. Histories are too large to gather by hand from a hundred machines."""
import contextlib
import shutil
import socket
import tempfile
import threading
import time
import zipfile
from pathlib import Path

from .inventory import COLLECTION_PORT
from .machine import Machine

TIMEOUT_SECONDS = 180


class Collector:
    """Receives one ZIP archive per connection."""

    def __init__(self, machine: Machine, directory: Path, machine_count: int) -> None:
        self.directory = directory
        self.expected_count = machine_count - 1
        self.listener = socket.create_server((machine.address, COLLECTION_PORT), backlog=1024)
        self.thread = threading.Thread(target=self.receive_archives, daemon=True)
        self.thread.start()

    def receive_archives(self) -> None:
        while self.expected_count > 0:
            connection, _ = self.listener.accept()
            connection.settimeout(TIMEOUT_SECONDS)
            with connection, tempfile.TemporaryFile(dir=self.directory) as file, contextlib.suppress(OSError, zipfile.BadZipFile):
                shutil.copyfileobj(connection.makefile("rb"), file)
                archive = zipfile.ZipFile(file)
                # A late machine may still be sending the results of an earlier run.
                if archive.comment.decode() == self.directory.name:
                    archive.extractall(self.directory)
                    self.expected_count -= 1

    def wait_for_archives(self, timeout_seconds: int) -> None:
        self.thread.join(timeout_seconds)
        self.listener.close()
        if self.expected_count > 0:
            print(f"the results of {self.expected_count} machines are missing after {timeout_seconds} s")


def send_results(machine: Machine, directory: Path) -> None:
    archive = Path(shutil.make_archive(str(directory), "zip", directory))
    with zipfile.ZipFile(archive, "a") as labelled:
        labelled.comment = directory.name.encode()
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while True:
        try:
            with socket.create_connection((machine.inventory.get_collector(), COLLECTION_PORT), TIMEOUT_SECONDS) as connection, open(archive, "rb") as file:
                connection.sendfile(file)
            return
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(1)
