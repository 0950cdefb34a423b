"""A TCP proxy that injects faults into a server's responses."""

import select
import socket
import socketserver
import threading
from contextlib import suppress


class FaultProxy(socketserver.ThreadingTCPServer):
    """Treats each response by `mode`: "forward" (after `delay` seconds), "disconnect" or "discard"."""

    daemon_threads = True

    def __init__(self, target_endpoint):
        super().__init__(("127.0.0.1", 0), ConnectionHandler)
        scheme_and_host, _, port = target_endpoint.rpartition(":")
        self.target_address = ("127.0.0.1", int(port))
        self.endpoint = f"{scheme_and_host}:{self.server_address[1]}"
        self.mode = "forward"
        self.delay = 0
        self.discard_requests = False
        self.fault_injected = threading.Event()
        self.closed = threading.Event()
        threading.Thread(target=self.serve_forever, args=(0.02,), daemon=True).start()

    def replace_target(self, old_endpoint, new_endpoint):
        """Sends new connections to `new_endpoint` if the target is `old_endpoint`."""
        if old_endpoint.endswith(f":{self.target_address[1]}"):
            self.target_address = ("127.0.0.1", int(new_endpoint.rpartition(":")[2]))

    def server_close(self):
        self.closed.set()
        self.shutdown()
        super().server_close()


class ConnectionHandler(socketserver.BaseRequestHandler):
    def handle(self):
        proxy = self.server
        with suppress(ConnectionError), socket.create_connection(proxy.target_address) as upstream:
            while True:
                source = select.select([self.request, upstream], [], [])[0][0]
                if not (content := source.recv(65536)):
                    return
                if source is self.request:
                    if not proxy.discard_requests:
                        upstream.sendall(content)
                elif (mode := proxy.mode) == "forward":
                    proxy.closed.wait(proxy.delay)
                    self.request.sendall(content)
                else:
                    proxy.fault_injected.set()
                    if mode == "disconnect":
                        return
