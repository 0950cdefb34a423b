"""A rate-limited link between a client process and some of the nodes."""
import socket

from lib_cluster import *


class Link:
    """Lossless. In each direction, all connections share bytes_per_second. Connections to other nodes are refused."""

    def __init__(self, nodes: list[Server], bytes_per_second: int, proxy_port: int = BASE_PORT + 100) -> None:
        self.bytes_per_second, self.chunk_bytes = bytes_per_second, max(4096, min(65536, bytes_per_second // 400))
        self.byte_counts = [0, 0]  # To the nodes, and from them.
        self.idle_times, self.mutex = [0.0, 0.0], threading.Lock()
        self.environment = dict(os.environ, TENURE_JAVA_OPTS="-Xmx500m", SHIM_BASE_PORT=str(BASE_PORT), SHIM_PROXY_PORT=str(proxy_port),
                                **create_shim_environment(f"client-{proxy_port}"))
        for node in nodes:
            listener = socket.create_server(("127.0.0.1", proxy_port + node.port - BASE_PORT), backlog=256)
            listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
            threading.Thread(target=self.accept_connections, args=(listener, node.port), daemon=True).start()

    def accept_connections(self, listener: socket.socket, target_port: int) -> None:
        while True:
            client_socket, _ = listener.accept()
            server_socket = socket.socket()
            server_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
            try:
                server_socket.connect(("127.0.0.1", target_port))
            except OSError:
                client_socket.close()
                continue
            for connected_socket in (client_socket, server_socket):
                connected_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            for arguments in ((client_socket, server_socket, 0), (server_socket, client_socket, 1)):
                threading.Thread(target=self.copy_bytes, args=arguments, daemon=True).start()

    def copy_bytes(self, source: socket.socket, destination: socket.socket, direction: int) -> None:
        try:
            while data := source.recv(self.chunk_bytes):
                with self.mutex:
                    start_time = max(self.idle_times[direction], time.monotonic() - 0.02)
                    due_time = self.idle_times[direction] = start_time + len(data) / self.bytes_per_second
                    self.byte_counts[direction] += len(data)
                time.sleep(max(0, due_time - time.monotonic()))
                destination.sendall(data)
        except OSError:
            pass
        for connected_socket in (source, destination):
            try:
                connected_socket.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass
        source.close()
