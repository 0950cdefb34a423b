"""Encodes client frames as docs/formats/wire.md describes them."""
import socket
import struct

MAX_LONG = (1 << 63) - 1
ROLE_CLIENT, ROLE_FEED, ROLE_FORWARDING = 0, 1, 8


def encode_varint(value):
    value &= (1 << 64) - 1
    output = bytearray()
    while value > 0x7F:
        output.append(value & 0x7F | 0x80)
        value >>= 7
    return bytes(output) + bytes([value])


def encode_long(value):
    return struct.pack(">Q", value & (1 << 64) - 1)


def encode_bytes(content):
    content = content.encode() if isinstance(content, str) else content
    return encode_varint(len(content)) + content


def encode_structure(content):
    return struct.pack(">i", len(content)) + content


def encode_frame(frame_type, body):
    return struct.pack(">iB", len(body) + 1, frame_type) + body


def encode_hello(role):
    return struct.pack(">i", 2) + bytes(16) + bytes([role, 0, 0, 2, 0, 0, 0])


def encode_request(operation, partition, primary_epoch, deadline_ms, client_id=1, sequence=1, first_incomplete=1, attempt=1, order=0,
                   predecessor=0, origin=(MAX_LONG, MAX_LONG), clock_range=(MAX_LONG, MAX_LONG)):
    return (encode_long(client_id) + b"".join(map(encode_varint, (sequence, first_incomplete, attempt, partition, primary_epoch, deadline_ms)))
            + encode_structure(operation) + bytes([order]) + encode_varint(predecessor) + b"".join(map(encode_varint, origin))
            + b"".join(map(encode_long, clock_range)))


class Reader:
    def __init__(self, content):
        self.content, self.offset = content, 0

    def read_raw(self, length):
        self.offset += length
        return self.content[self.offset - length:self.offset]

    def read_varint(self):
        value = shift = 0
        while True:
            byte = self.read_raw(1)[0]
            value |= (byte & 0x7F) << shift
            shift += 7
            if byte < 0x80:
                return value

    def read_structure(self):
        return Reader(self.read_raw(struct.unpack(">i", self.read_raw(4))[0]))


class WireConnection:
    def __init__(self, port, role=ROLE_CLIENT, tls_context=None, token="", receive_buffer_bytes=None):
        self.socket = socket.socket()
        if receive_buffer_bytes:
            self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, receive_buffer_bytes)
            # The segment size of Ethernet. That of loopback gives the server send buffers of several MiB.
            self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
        self.socket.settimeout(10)
        self.socket.connect(("127.0.0.1", port))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if tls_context:
            self.socket = tls_context.wrap_socket(self.socket, server_hostname="127.0.0.1")
            self.send_frame(4, encode_bytes(token) + b"\0")
        self.send_frame(1, encode_hello(role))
        frame_type, body = self.receive_frame()
        if frame_type != 2:
            raise ConnectionError(f"frame type {frame_type} instead of Welcome: {body}")
        reader = Reader(body)
        reader.read_raw(16)
        self.node_id, _ = reader.read_varint(), reader.read_varint()
        self.clock_ms = struct.unpack(">q", reader.read_raw(8))[0] // 1000000

    def send_frame(self, frame_type, body):
        self.socket.sendall(encode_frame(frame_type, body))

    def receive_exactly(self, length):
        content = bytearray()
        while len(content) < length:
            part = self.socket.recv(length - len(content))
            if not part:
                raise ConnectionError("the server closed the connection")
            content += part
        return bytes(content)

    def receive_frame(self):
        content = self.receive_exactly(struct.unpack(">i", self.receive_exactly(4))[0])
        return content[0], content[1:]

    def fetch_routes(self):
        """Returns the primary epoch and the primary's node id of each partition."""
        self.send_frame(12, b"\0\1")
        frame_type, body = self.receive_frame()
        assert frame_type == 24, frame_type
        reader = Reader(body)
        for _ in range(3):
            reader.read_varint()
        for _ in range(reader.read_varint()):
            reader.read_structure()
        routes_reader, routes = Reader(reader.read_raw(reader.read_varint())), {}
        while routes_reader.offset < len(routes_reader.content):
            fields = [routes_reader.read_varint() for _ in range(6)]
            routes[fields[0]] = (fields[1], fields[2] - 1)
        return routes
