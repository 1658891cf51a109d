"""After a cloud restore, a device whose connections all end after 4 KiB of download never syncs again.

Trigger: the household was written in 400 leader terms. In the control it was in 10.
"""

import select
import signal
import socket
import socketserver
import threading
import time

from common import IS_CONTROL, Cluster, check_equal, run_script, wait_until

PROXY_PORT, MAX_DOWNLOAD_BYTES = 22000, 4096


def start_proxy(node_port):
    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            with socket.create_connection(("127.0.0.1", node_port)) as node:
                remaining_bytes = MAX_DOWNLOAD_BYTES
                while remaining_bytes and (readable := select.select([self.request, node], [], [], 20)[0]):
                    is_download = readable[0] is node
                    if not (data := readable[0].recv(remaining_bytes if is_download else 65536)):
                        return
                    (self.request if is_download else node).sendall(data)
                    remaining_bytes -= len(data) * is_download

    server = socketserver.ThreadingTCPServer(("127.0.0.1", PROXY_PORT), Handler)
    server.handle_error = lambda *arguments: None
    threading.Thread(target=server.serve_forever, daemon=True).start()


def run_scenario(root):
    cluster = Cluster(root)
    location, household = cluster.create_location("backups"), cluster.create_household()
    cluster.stop_nodes(signal.SIGTERM)
    for node in cluster.node_ids:
        path = cluster.get_node_directory(node) / "node.toml"
        lines = [
            line
            for line in path.read_text().splitlines()
            if not line.startswith(("public_addresses", "leader_return_"))
        ]
        if "[consensus]" not in lines:
            lines.append("[consensus]")
        lines.insert(lines.index("[consensus]") + 1, "leader_return_delay_ms = 0\nleader_return_interval_ms = 0")
        path.write_text("\n".join([f'public_addresses = ["127.0.0.1:{PROXY_PORT}"]', *lines]))
    cluster.start_nodes()
    start_proxy(cluster.base_port)
    phone, zones = (
        cluster.join_device(household, "phone"),
        {node["id"]: node["zone"] for node in cluster.get_status()["nodes"]},
    )
    for index in range(10 if IS_CONTROL else 400):
        leader = 2 - index % 2
        cluster.run("cluster", "prefer-leaders", "--zone", zones[leader])
        wait_until(lambda: cluster.list_replicas(leader)[0]["role"] == "leader", 30, "the leader change")
        cluster.call_service(household, "put", node=leader, key="counter", value=str(index))
    cluster.run("cluster", "backup", "--location", location)
    phone.run("sync")
    time.sleep(3)
    location.rename(root / "unreachable")
    location.touch()
    phone.run("put", "rule", "new")
    phone.run("sync")
    cluster.stop_nodes()
    location.unlink()
    (root / "unreachable").rename(location)
    cluster.replace_all_disks()
    cluster.run("cluster", "restore", "--location", location)

    result = phone.try_run("sync", "--timeout", 45)
    print("sync:", result)
    check_equal(
        (result.exit_code, cluster.get_values(household, "rule")),
        (0, ["new"]),
        "the sync's exit code and the cloud's `rule`",
    )


run_script(run_scenario)
