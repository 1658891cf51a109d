#!/usr/bin/env python3
"""Counts the round trips of small reconnects over real TCP, without and with TCP Fast Open.

A TUN device delays every packet between a device and a cluster on loopback. Run it in a network namespace of its own,
whose settings it changes: `unshare -rn scripts/measure-round-trips.py BINARY`.
A figure includes the process's run time.
"""

import fcntl
import os
import queue
import socket
import statistics
import struct
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path

from local_household import Household, create_parser, generate_name, list_nodes, run_cluster

ROUND_TRIP_S = 0.4
RUN_COUNT = 3
HELD_EXIT_STATUS = 3
INTERFACE = "delay0"
DEVICE_ADDRESS, CLOUD_ADDRESS, LOOPBACK_ADDRESS = "10.9.0.1", "10.9.0.2", "127.0.0.1"
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x1, 0x1000


def reflect_packet(packet: bytes) -> bytes:
    """Addresses a TCP packet for CLOUD_ADDRESS to the other end of its connection."""
    is_from_device = packet[12:16] == socket.inet_aton(DEVICE_ADDRESS)
    addresses = b"".join(map(socket.inet_aton, [CLOUD_ADDRESS, LOOPBACK_ADDRESS if is_from_device else DEVICE_ADDRESS]))
    reflected = bytearray(packet[:12] + addresses + packet[20:])
    # A checksum is the negated sum of 16-bit words modulo 0xFFFF, and both checksums cover the addresses.
    difference = int.from_bytes(packet[12:20], "big") - int.from_bytes(addresses, "big")
    for offset in [10, 4 * (packet[0] & 0xF) + 16]:
        (checksum,) = struct.unpack_from("!H", packet, offset)
        struct.pack_into("!H", reflected, offset, (checksum + difference) % 0xFFFF)
    return bytes(reflected)


def start_delayed_link() -> None:
    tun = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tun, TUNSETIFF, struct.pack("16sH", INTERFACE.encode(), IFF_TUN | IFF_NO_PI))
    for command in ["link set lo up", f"address add {DEVICE_ADDRESS}/24 dev {INTERFACE}", f"link set {INTERFACE} up"]:
        subprocess.run(["ip", *command.split()], check=True)
    Path(f"/proc/sys/net/ipv4/conf/{INTERFACE}/route_localnet").write_text("1")
    packets: queue.SimpleQueue[tuple[float, bytes]] = queue.SimpleQueue()

    def read_packets() -> None:
        while packet := os.read(tun, 2048):
            if packet[0] >> 4 == 4 and packet[9] == socket.IPPROTO_TCP:
                packets.put((time.monotonic() + ROUND_TRIP_S / 2, reflect_packet(packet)))

    def write_packets() -> None:
        while True:
            arrival_time, packet = packets.get()
            time.sleep(max(0.0, arrival_time - time.monotonic()))
            os.write(tun, packet)

    for target in [read_packets, write_packets]:
        threading.Thread(target=target, daemon=True).start()


def count_round_trips(household: Household, prepare: Callable[[], list[str]]) -> float:
    """Returns the median for the command whose arguments `prepare` returns, until it has printed its result."""
    counts = []
    for _ in range(RUN_COUNT):
        command = [household.options.program, *prepare(), household.phone, "--json"]
        start_time = time.monotonic()
        with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
            assert process.stdout is not None
            process.stdout.readline()
            counts.append((time.monotonic() - start_time) / ROUND_TRIP_S)
        if process.returncode != 0:
            raise RuntimeError(f"{command!r} exited with status {process.returncode}")
    return statistics.median(counts)


def main() -> None:
    options = create_parser(__doc__).parse_args()
    if subprocess.check_output(["ip", "link", "show", "up"]).strip():
        sys.exit("run this in a new network namespace: unshare -rn scripts/measure-round-trips.py BINARY")
    start_delayed_link()
    with run_cluster(options.program):
        household = Household(options)
        port = list_nodes()[0]["address"].rpartition(":")[2]
        household.call("cloud", "set", f"{CLOUD_ADDRESS}:{port}", household.phone)

        def build_action() -> str:
            return household.write_lines([{"request_id": generate_name(), "kind": "book", "executor": "none"}])

        def prepare_sync(process_count: int, has_action: bool) -> list[str]:
            for _ in range(process_count):
                household.call("put", generate_name(), "value", household.phone)
            if has_action:
                command = [options.program, "action", "submit", "--offline", build_action(), household.phone]
                if (status := subprocess.call(command, stdout=subprocess.DEVNULL)) != HELD_EXIT_STATUS:
                    raise RuntimeError(f"{command!r} exited with status {status}")
            return ["sync"]

        cases: dict[str, Callable[[], list[str]]] = {
            "Nothing to send": lambda: prepare_sync(0, False),
            "One write": lambda: prepare_sync(1, False),
            "Writes of three processes and a held action": lambda: prepare_sync(3, True),
            "`action submit`": lambda: ["action", "submit", build_action()],
        }
        rows: dict[str, list[str]] = {name: [] for name in cases}
        for setting in ["1", "3"]:
            Path("/proc/sys/net/ipv4/tcp_fastopen").write_text(setting)
            household.call("sync", household.phone)
            for name, prepare in cases.items():
                rows[name].append(f"{count_round_trips(household, prepare):.1f}")
    print("| Round trips | `tcp_fastopen` 1 | `tcp_fastopen` 3 |\n|---|---|---|")
    for name, counts in rows.items():
        print(f"| {name} | {' | '.join(counts)} |")


if __name__ == "__main__":
    main()
