"""A link slows down just after a fast upload. An action with `on_unavailable: refuse` is then held behind the next
upload, and commits after it.

In the control the fast upload is older than the throughput interval of 3 s.
"""

import base64
import random
import time

from common import IS_CONTROL, ConnectProxy, require, run_scenario, wait_until

VALUE_BYTES, SLOW_BYTES_PER_S = 500_000, 10_000
# On a loaded machine an attempt can outlast the throughput interval.
ATTEMPT_COUNT = 1 if IS_CONTROL else 5


class CountingProxy(ConnectProxy):
    """Counts the bytes of the upload direction."""

    upload_byte_count = 0

    def copy_bytes(self, source, destination, is_upload):
        proxy = self

        class CountingSource:
            def recv(self, size):
                data = source.recv(size)
                proxy.upload_byte_count += len(data)
                return data

        super().copy_bytes(CountingSource() if is_upload else source, destination, is_upload)


def write_values(device, prefix, value_count):
    generator = random.Random(prefix)
    writes = [
        {"key": f"{prefix}/{index}", "value_base64": base64.b64encode(generator.randbytes(VALUE_BYTES)).decode()}
        for index in range(value_count)
    ]
    device.call_daemon("write", writes=writes)


def submit_after_slowdown(cluster):
    cluster.start_nodes()
    cluster.create_household()
    phone, proxy = cluster.join_device("phone"), CountingProxy()
    phone.environment["HOMESTATE_PROXY"] = proxy.url
    phone.start_daemon()
    phone.call_daemon("sync")
    for attempt in range(ATTEMPT_COUNT):
        write_values(phone, f"fast/{attempt}", 3)
        phone.call_daemon("sync")
        if IS_CONTROL:
            time.sleep(4)
        proxy.upload_bytes_per_s, proxy.upload_byte_count = SLOW_BYTES_PER_S, 0
        write_values(phone, f"slow/{attempt}", 2)
        wait_until(lambda: proxy.upload_byte_count > 4000, 60, "the start of the upload")
        action = {"request_id": f"door-{attempt}", "kind": "unlock_door", "on_unavailable": "refuse"}
        first_state = phone.call_daemon("action/submit", action=action)["state"]
        require(not cluster.call_service("get", key=f"slow/{attempt}/0")["versions"], "the upload has ended")
        proxy.upload_bytes_per_s = None
        phone.call_daemon("sync")
        if first_state != "refused":
            return False, "refused", f"{first_state}, then {phone.get_status(action['request_id'])['state']}"
    return True, "refused", "refused"


run_scenario(submit_after_slowdown)
