"""Compares a machine's wall clock with the collector's. `tenure check` relies on their agreement."""
import contextlib
import socket
import socketserver
import threading
import time
from collections.abc import Iterator

from .inventory import COLLECTION_PORT
from .machine import Machine, wait_until

SAMPLE_COUNT = 10


class TimeHandler(socketserver.DatagramRequestHandler):
    def handle(self) -> None:
        self.wfile.write(str(time.time()).encode())


@contextlib.contextmanager
def serve_time(machine: Machine) -> Iterator[None]:
    if not machine.is_collector:
        yield
        return
    with socketserver.UDPServer((machine.address, COLLECTION_PORT), TimeHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield
        server.shutdown()


def measure_offset_seconds(machine: Machine) -> float:
    """Returns how far the collector's clock is ahead, by the exchange with the shortest round trip."""
    samples: list[tuple[float, float]] = []

    def take_sample() -> bool:
        with socket.socket(type=socket.SOCK_DGRAM) as connection, contextlib.suppress(OSError):
            connection.settimeout(1)
            connection.connect((machine.inventory.get_collector(), COLLECTION_PORT))
            send_time = time.time()
            connection.send(b"?")
            collector_time = float(connection.recv(64))
            receive_time = time.time()
            samples.append((receive_time - send_time, collector_time - (send_time + receive_time) / 2))
        return len(samples) == SAMPLE_COUNT

    wait_until("the collector has reported its time", take_sample)
    return min(samples)[1]


def set_clock(machine: Machine) -> None:
    offset_seconds = measure_offset_seconds(machine)
    time.clock_settime(time.CLOCK_REALTIME, time.time() + offset_seconds)
    print(f"Moved the clock by {offset_seconds * 1000:.0f} ms", flush=True)
