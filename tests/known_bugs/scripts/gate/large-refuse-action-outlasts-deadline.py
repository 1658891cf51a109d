# Known issue, rank 3: A large action with `on_unavailable: refuse` begins to leave on a slow link. It stays held
# although most of it is unsent, and commits late.
"""An action with `on_unavailable: refuse` is held although most of it has not left, and a later sync commits it.

Trigger: it writes 7 MB, and the uplink stalls after 50 KB until the daemon has ended. In the control it does not stall.
"""

import base64
import contextlib
import os
import socket

from common import IS_CONTROL, ConnectProxy, run_scenario, wait_until

UPLOAD_LIMIT_BYTES = 50_000


class StallingProxy(ConnectProxy):
    uploaded_bytes = 0

    def __init__(self):
        super().__init__()
        self.stalled_sockets = []

    def copy_bytes(self, source, destination, is_upload):
        with contextlib.suppress(OSError):
            while data := source.recv(4096):
                self.uploaded_bytes += len(data) * is_upload
                if is_upload and self.uploaded_bytes > UPLOAD_LIMIT_BYTES and not IS_CONTROL:
                    self.stalled_sockets.append(source)
                    return
                destination.sendall(data)
            destination.shutdown(socket.SHUT_WR)


def submit_large_action(cluster):
    cluster.start_nodes()
    cluster.create_household()
    phone, proxy = cluster.join_device("phone"), StallingProxy()
    phone.environment["HOMESTATE_PROXY"] = proxy.url
    phone.start_daemon()
    phone.call_daemon("sync")
    writes = [{"key": f"photo/{index}", "value": base64.b64encode(os.urandom(675_000)).decode()} for index in range(8)]
    action = {"request_id": "share", "kind": "share", "on_unavailable": "refuse", "writes": writes}
    phone.call_daemon("action/submit", action=action, offline=True)
    wait_until(lambda: proxy.uploaded_bytes > UPLOAD_LIMIT_BYTES, 60, "the start of the upload")
    if IS_CONTROL:
        phone.call_daemon("sync")
    phone.process.terminate()
    phone.process.wait()
    proxy.close_connections()
    state_at_exit = phone.get_status("share")["state"]

    del phone.environment["HOMESTATE_PROXY"]
    phone.run_command("sync")
    got = f"{state_at_exit}, and {phone.get_status('share')['state']} after a sync"
    return state_at_exit != "held", "a decision before the process ends", got


run_scenario(submit_large_action)
