"""A cluster in which all traffic between servers passes proxies (PORT+100..310), which hold it back on a cut link."""

import asyncio
import functools
import os
import subprocess
import threading

from lib_history import (BASE_PORT, MANAGER, SOURCE_DIRECTORY, WORK_DIRECTORY, is_healthy, run_cli, start_node, start_process,
                         wait_until)

MANAGER_INDEX = 10
cut_links: set[frozenset[int]] = set()


def cut_link(first_index: int, second_index: int) -> None:
    """The arguments are node indexes or MANAGER_INDEX."""
    cut_links.add(frozenset((first_index, second_index)))


def get_port_offset(source_index: int) -> int:
    return 100 + 20 * source_index


async def wait_for_link(link: frozenset[int]) -> None:
    while link in cut_links:
        await asyncio.sleep(0.05)


async def copy_bytes(link: frozenset[int], reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    try:
        while data := await reader.read(1 << 16):
            await wait_for_link(link)
            writer.write(data)
            await writer.drain()
    except OSError:
        pass
    await wait_for_link(link)
    writer.close()


async def handle_connection(source_index: int, target_index: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    link = frozenset((source_index, target_index))
    await wait_for_link(link)
    try:
        target_reader, target_writer = await asyncio.open_connection("127.0.0.1", BASE_PORT + target_index)
    except OSError:
        writer.close()
        return
    await asyncio.gather(copy_bytes(link, reader, target_writer), copy_bytes(link, target_reader, writer))


async def serve_proxies(indexes: list[int]) -> None:
    servers = [await asyncio.start_server(functools.partial(handle_connection, source_index, target_index), "127.0.0.1",
                                          BASE_PORT + get_port_offset(source_index) + target_index)
               for source_index in indexes for target_index in indexes]
    await servers[0].serve_forever()


def start_proxied_cluster(node_count: int, partition_count: int) -> None:
    """Clients and gateways reach every server directly."""
    subprocess.run(["cc", "-shared", "-fPIC", "-o", "redirect_connect.so", SOURCE_DIRECTORY + "/redirect_connect.c"], check=True)
    indexes = [MANAGER_INDEX, *range(node_count)]
    threading.Thread(target=asyncio.run, args=(serve_proxies(indexes),), daemon=True).start()
    os.environ["LD_PRELOAD"] = WORK_DIRECTORY + "/redirect_connect.so"
    os.environ["REDIRECTED_PORTS"] = "," + "".join(f"{BASE_PORT + index}," for index in indexes)
    for index in indexes:
        os.environ["PROXY_PORT_OFFSET"] = str(get_port_offset(index))
        if index == MANAGER_INDEX:
            start_process("manager", "manager", "run", "--data-dir", "manager", "--listen", MANAGER)
        else:
            start_node(index)
    del os.environ["LD_PRELOAD"]
    arguments = ("init", "--managers", MANAGER, "--partitions", str(partition_count), "--nodes", str(node_count))
    assert wait_until(lambda: run_cli(*arguments).returncode == 0, 60), "init failed"
    assert wait_until(is_healthy, 90), "the cluster is not healthy after 90 s"
