# Needs 2 cores for 90 s.
"""A daemon whose disk has filled during a catch-up must not keep downloading data that it cannot store.

Trigger: the store is on a tmpfs of 6 MiB, and the household has 20 MB. In the control the tmpfs has 64 MiB.
The link has 50 Mbit/s.
"""

import base64
import contextlib
import json
import os
import select
import shutil
import socket
import socketserver
import threading
import time

from common import IS_CONTROL, Cluster, Violation, mount_tmpfs, run_script, wait_until

PROXY_PORT, BYTES_PER_SECOND, MAX_DOWNLOAD_BYTES = 22000, 50e6 / 8, 500_000
connection_bytes = []


class TunnelHandler(socketserver.BaseRequestHandler):
    def handle(self):
        port = int(self.request.recv(4096).split()[1].rsplit(b":", 1)[1])
        self.request.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
        connection_bytes.append(counter := [0])
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", port)) as node:
            while readable := select.select([self.request, node], [], [], 120)[0]:
                is_download = readable[0] is node
                if not (data := readable[0].recv(65536)):
                    return
                counter[0] += len(data) * is_download
                time.sleep(len(data) * is_download / BYTES_PER_SECOND)
                (self.request if is_download else node).sendall(data)


def run_scenario(root):
    directory = mount_tmpfs(root / "watch", "64m" if IS_CONTROL else "6m")
    cluster = Cluster(root)
    household = cluster.create_household()
    laptop, watch = cluster.join_device(household, "laptop"), cluster.join_device(household, "watch")
    lines = (
        json.dumps({"key": f"note/{index}", "value_base64": base64.b64encode(os.urandom(10_000)).decode()})
        for index in range(2000)
    )
    laptop.run("import", "-", stdin="\n".join(lines))
    laptop.run("sync")
    threading.Thread(
        target=socketserver.ThreadingTCPServer(("127.0.0.1", PROXY_PORT), TunnelHandler).serve_forever, daemon=True
    ).start()
    watch.env["HOMESTATE_PROXY"] = f"http://127.0.0.1:{PROXY_PORT}"
    watch.start_daemon()

    def sum_bytes():
        return sum(counter[0] for counter in connection_bytes)

    wait_until(
        lambda: sum_bytes() > 20e6 if IS_CONTROL else shutil.disk_usage(directory).free < 100_000,
        30,
        "the download's end",
    )
    time.sleep(20)
    initial_bytes, initial_count = sum_bytes(), len(connection_bytes)
    time.sleep(60)
    print("bytes of each connection in those 60 s:", [counter[0] for counter in connection_bytes[initial_count:]])
    if (byte_count := sum_bytes() - initial_bytes) >= MAX_DOWNLOAD_BYTES:
        raise Violation(f"the download in 60 s: expected under {MAX_DOWNLOAD_BYTES} bytes, got {byte_count}")


run_script(run_scenario)
