"""A daemon refuses a queued action with `on_unavailable: refuse` at once, although it reconnects within its 5 s.

Trigger: the connection is reset while the action waits behind a large one. In the control it stays open.
"""

import base64
import contextlib
import os
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from common import IS_CONTROL, ConnectProxy, require, run_scenario, send_json, wait_until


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


def check_commit(cluster):
    cluster.start_nodes()
    cluster.create_household()
    phone, proxy = cluster.join_device("phone"), CountingProxy()
    phone.environment["HOMESTATE_PROXY"] = proxy.url
    phone.start_daemon()
    phone.call_daemon("sync")
    proxy.is_upload_suspended = True
    writes = [{"key": "photo", "value": base64.b64encode(os.urandom(300_000)).decode()}]
    phone.call_daemon("action/submit", action={"request_id": "photo", "kind": "share", "writes": writes}, offline=True)
    wait_until(lambda: proxy.uploaded_bytes > 50_000, 30, "the upload of the large action")

    start_time = time.monotonic()
    action = {"request_id": "unlock", "kind": "unlock_door", "on_unavailable": "refuse"}
    submission = ThreadPoolExecutor().submit(phone.call_daemon, "action/submit", action=action)
    url = f"http://{phone.daemon['http_address']}/v1/action/status"
    wait_until(lambda: send_json(url, phone.daemon["token"], {"request_id": "unlock"})[0] == 200, 2, "the saved action")
    if not IS_CONTROL:
        proxy.close_connections()
    proxy.is_upload_suspended = False
    status = submission.result()
    phone.call_daemon("sync")
    elapsed_s = time.monotonic() - start_time
    require(status["state"] == "committed" or elapsed_s < 4.5, f"the sync ended after {elapsed_s:.1f} s")
    got = f"{status['state']} ({status['reason']}), and a complete sync {elapsed_s:.1f} s after the submission"
    return status["state"] == "committed", "committed", got


run_scenario(check_commit)
