#!/usr/bin/env python3
"""700 feed connections of one principal stop reading. Another principal's four transactions of 4 MB must commit.
The nodes have a heap of 1 GiB. The control has 20 connections.

Usage: stalled_feed_readers_block_other_writers.py CHECKOUT BASE_PORT [--control]
"""
import base64
import binascii
import os
import struct
import sys
import time
from lib_cluster import Cluster, encode_path, run_main, wait_until
from lib_wire import MAX_LONG, ROLE_FEED, WireConnection, encode_bytes, encode_structure, encode_varint

READER_COUNT = 20 if "--control" in sys.argv else 700


def open_unread_streams(cluster, token, after_index):
    partition = binascii.crc_hqx(b"plans", 0) % 16384 * cluster.partition_count // 16384
    connections = [WireConnection(cluster.base_port + index, tls_context=cluster.tls_context, token=token) for index in range(3)]
    primary_id = connections[0].fetch_routes()[partition][1]
    primary_port = cluster.base_port + [connection.node_id for connection in connections].index(primary_id)
    streams = []
    for reader_id in range(READER_COUNT):
        stream = WireConnection(primary_port, ROLE_FEED, cluster.tls_context, token, receive_buffer_bytes=65536)
        stream.send_frame(30, struct.pack(">i", reader_id) + encode_structure(encode_bytes("{plans}/") + encode_varint(0xFFFF) + b"\0"))
        stream.send_frame(32, b"".join(map(encode_varint, (partition, after_index, MAX_LONG, 0, after_index))))
        streams.append(stream)
    time.sleep(2)
    return streams


def main():
    cluster = Cluster(sys.argv[1], sys.argv[2], secure=True)
    cluster.run_security("role", "reader", "--feed", "{plans}/")
    cluster.run_security("role", "writer", "--write", "{plans}/")
    reader_token = cluster.run_security("token", "reader", "--role", "reader")
    writer_token = cluster.run_security("token", "writer", "--role", "writer")
    cluster.start_servers()
    version = cluster.send_request("PUT", "/v1/keys/" + encode_path("{plans}/0"), "initial", writer_token)[1]["version"]
    _open_streams = open_unread_streams(cluster, reader_token, version)
    for transaction_count in range(1, 5):
        operations = [{"put": f"{{plans}}/{index}", "value_base64": base64.b64encode(os.urandom(1000000)).decode()} for index in range(4)]
        status, reply = cluster.send_request("POST", "/v1/transactions", {"operations": operations}, writer_token)
        if status == 429:
            return f"transaction {transaction_count} was refused: {reply['message']}"
        if wait_until(cluster.list_exited_servers, 6):
            exited = cluster.list_exited_servers()
            print(cluster.find_fatal_error(next(iter(exited))))
            return f"exit codes {exited} after {transaction_count} transactions"


run_main(main)
