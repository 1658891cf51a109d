"""An unsent action with `on_unavailable: refuse` is held after a crash, and its effect runs at the next sync.

Trigger: SIGKILL to the daemon while the action waits behind a large one. The control sends SIGTERM.
"""

import base64
import contextlib
import os
import signal
import socket
import time

from common import IS_CONTROL, ConnectProxy, require, run_scenario, wait_until


class CountingProxy(ConnectProxy):
    uploaded_bytes = 0

    def copy_bytes(self, source, destination, is_upload):
        with contextlib.suppress(OSError):
            while data := source.recv(4096):
                self.uploaded_bytes += len(data) * is_upload
                while is_upload and self.is_upload_suspended and self.uploaded_bytes > 50_000:
                    time.sleep(0.02)
                destination.sendall(data)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_WR)


def check_refusal(cluster):
    cluster.start_nodes()
    cluster.create_household()
    phone, proxy = cluster.join_device("phone"), CountingProxy()
    phone.environment["HOMESTATE_PROXY"] = proxy.url
    phone.start_daemon("--exec", "true")
    phone.call_daemon("sync")
    proxy.is_upload_suspended = True
    writes = [{"key": "photo", "value": base64.b64encode(os.urandom(300_000)).decode()}]
    phone.call_daemon("action/submit", action={"request_id": "photo", "kind": "share", "writes": writes}, offline=True)
    wait_until(lambda: proxy.uploaded_bytes > 50_000, 30, "the upload of the large action")
    action = {"request_id": "unlock", "kind": "unlock_door", "executor": "device", "on_unavailable": "refuse"}
    status = phone.call_daemon("action/submit", action=action, offline=True)
    require(status["state"] == "held", f"the submission returned {status}")
    time.sleep(1)
    phone.process.send_signal(signal.SIGTERM if IS_CONTROL else signal.SIGKILL)
    phone.process.wait()
    proxy.close_connections()
    time.sleep(10)
    state = phone.get_status("unlock")["state"]

    del phone.environment["HOMESTATE_PROXY"]
    phone.run_command("sync", "--exec", "true")
    status = phone.get_status("unlock")
    got = f"{state} after 11 s, and after the next sync {status['state']} with the outcome {status['outcome']}"
    return status["state"] == "refused", "a refusal", got


run_scenario(check_refusal)
