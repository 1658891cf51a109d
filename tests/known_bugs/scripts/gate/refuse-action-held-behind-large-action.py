"""An action with `on_unavailable: refuse` is held unsent behind the upload of a large action, and commits later.

In the control the same values are a transaction.
"""

import base64
import random

from common import IS_CONTROL, ConnectProxy, require, run_scenario, wait_until

VALUE_COUNT, VALUE_BYTES = 14, 500_000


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


def submit_during_upload(cluster):
    cluster.start_nodes()
    cluster.create_household()
    phone, proxy, generator = cluster.join_device("phone"), CountingProxy(), random.Random(1)
    phone.environment["HOMESTATE_PROXY"], proxy.upload_bytes_per_s = proxy.url, 50_000
    phone.start_daemon()
    phone.call_daemon("sync")
    writes = [
        {"key": f"photo/{index}", "value_base64": base64.b64encode(generator.randbytes(VALUE_BYTES)).decode()}
        for index in range(VALUE_COUNT)
    ]
    if IS_CONTROL:
        phone.call_daemon("write", writes=writes)
    else:
        album = {"request_id": "album", "kind": "save_album", "writes": writes}
        phone.call_daemon("action/submit", action=album, timeout_s=0.5)
    wait_until(lambda: proxy.upload_byte_count > 100_000, 60, "the start of the upload")
    action = {"request_id": "door", "kind": "unlock_door", "on_unavailable": "refuse"}
    first_state = phone.call_daemon("action/submit", action=action)["state"]
    require(not cluster.call_service("get", key=writes[-1]["key"])["versions"], "the upload has ended")
    proxy.upload_bytes_per_s = None
    wait_until(lambda: phone.get_status("door")["state"] != "held", 120, "the decision")
    return first_state == "refused", "refused", f"{first_state}, then {phone.get_status('door')['state']}"


run_scenario(submit_during_upload)
