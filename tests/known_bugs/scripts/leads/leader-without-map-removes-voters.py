"""A leader whose cluster map lacks its shard removes both other voters, which delete their intact copies.

After `add-shards`, one of four nodes starts with an empty disk, and so with the initial map. Once it has caught up, it
loses that disk too. No other node stops or loses a byte. Trigger: a one-way partition, in which one peer receives no
packet from that node. The proxy also delays the node's input by up to 210 ms, so that this peer's heartbeat arrives
first and gets each map request. The control has the same delays, and no partition."""

import asyncio
import os
import re
import signal
import threading
import time
from pathlib import Path

from common import IS_CONTROL, METADATA_SHARD, Cluster, check_equal, get_shard, run_script

NODE_IP, PROXY_IP = "127.0.0.2", "127.0.0.1"
PEER_PORT_OFFSET = 2
ATTEMPT_COUNT = 4
BURST_INTERVAL_S = 0.21


class Proxy:
    """Forwards each node's three ports from PROXY_IP to NODE_IP."""

    def __init__(self, cluster, node, peer):
        self.cluster, self.node, self.peer = cluster, node, peer
        self.is_partitioned, self.is_delaying, self.burst_time, self.tasks = False, False, 0, set()
        threading.Thread(target=lambda: asyncio.run(self.serve_ports()), daemon=True).start()

    async def serve_ports(self):
        for node in self.cluster.node_ids:
            for offset in range(3):
                await asyncio.start_server(
                    self.forward_connection, PROXY_IP, self.cluster.base_port + 10 * (node - 1) + offset
                )
        await asyncio.Event().wait()

    def find_source_node(self, port):
        rows = map(str.split, Path("/proc/net/tcp").read_text().splitlines())
        sockets = {f"socket:[{row[9]}]" for row in rows if row[1].endswith(f":{port:04X}")}
        for node, process in list(self.cluster.processes.items()):
            for descriptor in Path(f"/proc/{process.pid}/fd").glob("*"):
                if os.path.basename(os.path.realpath(descriptor)) in sockets:
                    return node

    async def delay_input(self, source):
        def get_age_s():
            return time.monotonic() - self.burst_time

        if source == self.peer:
            await asyncio.sleep(BURST_INTERVAL_S - get_age_s())
            self.burst_time = time.monotonic()
        while source != self.peer and self.is_delaying and not 0.02 < get_age_s() < 0.16:
            await asyncio.sleep(0.005)

    async def forward_connection(self, client_reader, client_writer):
        self.tasks.add(asyncio.current_task())
        port, flights = client_writer.get_extra_info("sockname")[1], []

        async def copy_bytes(reader, writer, source, destination):
            try:
                while data := await reader.read(1):
                    if len(flights) < 3 and flights[-1:] != [source]:
                        flights.append(source)
                    # The first two flights of the TLS handshake carry no packet.
                    has_packets = len(flights) == 3
                    if self.is_delaying and has_packets and destination == self.node and source:
                        await self.delay_input(source)
                    data += await reader.read(1 << 20)
                    is_dropped = self.is_partitioned and (source, destination) == (self.node, self.peer)
                    if not (is_dropped and (has_packets or flights[0] == source)):
                        writer.write(data)
            except OSError:
                pass
            writer.close()

        try:
            index, offset = divmod(port - self.cluster.base_port, 10)
            client = (
                self.find_source_node(client_writer.get_extra_info("peername")[1])
                if offset == PEER_PORT_OFFSET
                else None
            )
            server_reader, server_writer = await asyncio.open_connection(NODE_IP, port)
        except OSError:
            return client_writer.close()
        await asyncio.gather(
            copy_bytes(client_reader, server_writer, client, index + 1),
            copy_bytes(server_reader, client_writer, index + 1, client),
        )


def replace_disk(cluster, proxy, has_faults):
    cluster.stop_node(proxy.node)
    cluster.empty_disk(proxy.node)
    time.sleep(1)
    proxy.is_partitioned, proxy.is_delaying = has_faults and not IS_CONTROL, has_faults
    cluster.start_node(proxy.node)


def run_scenario(root):
    cluster = Cluster(root, node_count=4)
    cluster.run("cluster", "add-shards", "--total", 12)
    cluster.wait_until_healthy()
    households = {get_shard(household): household for household in [cluster.create_household() for _ in range(80)]}
    for household in households.values():
        cluster.call_service(household, "put", key="rule", value="kept")
    other_nodes = cluster.list_voters()[METADATA_SHARD]
    (emptied_node,) = set(cluster.node_ids) - other_nodes
    cluster.stop_nodes(signal.SIGTERM)
    for node in cluster.node_ids:
        path = cluster.get_node_directory(node) / "node.toml"
        path.write_text(re.sub(r"listen_ip = .*", f'listen_ip = "{NODE_IP}"', path.read_text()))
    proxy = Proxy(cluster, emptied_node, max(other_nodes))
    cluster.start_nodes()

    for attempt in range(ATTEMPT_COUNT):
        replace_disk(cluster, proxy, True)
        deadline, removed_shards = time.monotonic() + 12, set()
        while not removed_shards and time.monotonic() < deadline:
            time.sleep(0.2)
            removed_shards = set(households).difference(*map(cluster.list_replicas, other_nodes))
        print(f"attempt {attempt}: the shards that only node {emptied_node} has: {sorted(removed_shards)}")
        if removed_shards:
            print(
                "its voters:",
                {shard: replica["voters"] for shard, replica in cluster.list_replicas(emptied_node).items()},
            )
            break
        proxy.is_partitioned = proxy.is_delaying = False
        cluster.wait_until_healthy()

    replace_disk(cluster, proxy, False)
    time.sleep(15)
    print("stalled shards:", cluster.get_status()["stalled_shards"])

    def has_files(household):
        return any(cluster.directory.glob(f"nodes/*/data/**/{household}*"))

    check_equal(
        [household for household in households.values() if not has_files(household)],
        [],
        "the households that are on no disk",
    )
    check_equal(
        [cluster.get_values(household, "rule") for household in households.values()],
        [["kept"]] * len(households),
        "`rule`",
    )


run_script(run_scenario)
