"""One HTTP CONNECT proxy for each device, which applies that device's link mode."""

import asyncio
import contextlib
import functools
import random
from asyncio import StreamReader, StreamWriter

from .options import FIRST_PROXY_PORT
from .shared_state import LinkMode, SharedState


async def copy_bytes(
    shared: SharedState, slot: int, reader: StreamReader, writer: StreamWriter, is_download: bool
) -> None:
    modes, remaining_bytes = shared.link_modes, random.randint(3000, 60000)
    while modes[slot] != LinkMode.CUT and remaining_bytes:
        try:
            data = await asyncio.wait_for(reader.read(262144 if modes[slot] == LinkMode.NORMAL else 6000), 0.3)
        except asyncio.TimeoutError:
            continue
        while modes[slot] == LinkMode.NO_DOWNLOAD and is_download:
            await asyncio.sleep(0.1)
            data = b""
        if not data or modes[slot] == LinkMode.CUT:
            return
        if modes[slot] == LinkMode.SLOW:
            await asyncio.sleep(0.03 if slot % 2 else 0.11)
        elif modes[slot] == LinkMode.SHORT_SESSIONS:
            await asyncio.sleep(0.015)
            data = data[:remaining_bytes]
            remaining_bytes -= len(data)
        writer.write(data)
        await writer.drain()


async def serve_connection(shared: SharedState, slot: int, reader: StreamReader, writer: StreamWriter) -> None:
    writers, tasks = [writer], []
    with contextlib.suppress(OSError, asyncio.IncompleteReadError):
        port = int((await reader.readuntil(b"\r\n\r\n")).split()[1].rsplit(b":", 1)[1])
        if shared.link_modes[slot] != LinkMode.CUT:
            node_reader, node_writer = await asyncio.open_connection("127.0.0.1", port)
            writers.append(node_writer)
            writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
            tasks = [
                asyncio.create_task(copy_bytes(shared, slot, reader, node_writer, is_download=False)),
                asyncio.create_task(copy_bytes(shared, slot, node_reader, writer, is_download=True)),
            ]
            await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    for task in tasks:
        task.cancel()
    for open_writer in writers:
        open_writer.close()
    await asyncio.gather(*tasks, return_exceptions=True)


async def serve_slots(shared: SharedState) -> None:
    servers = [
        await asyncio.start_server(
            functools.partial(serve_connection, shared, slot), "127.0.0.1", FIRST_PROXY_PORT + slot
        )
        for slot in range(len(shared.link_modes))
    ]
    await asyncio.gather(*(server.serve_forever() for server in servers))


def run_proxies(shared: SharedState) -> None:
    asyncio.run(serve_slots(shared))
