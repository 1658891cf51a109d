# Known issue, rank 3: A store is copied in the seconds before it sends an action with `on_unavailable: refuse`. If
# 0.2.0 synchronizes the copy, it cancels the action that the gate holds.
"""A store is copied while an action with `on_unavailable: refuse` is unsent. The original then sends it, and the gate
holds it for `fresh_from`. fd4c218 synchronizes the copy, which cancels the action although the gate has it.

In the control this release synchronizes the copy. Needs FD4C218_HOMESTATE.
"""

import os
import shutil
import signal
from unittest.mock import patch

from common import BINARY, IS_CONTROL, ConnectProxy, Device, require, run_scenario, wait_until

ATTEMPT_COUNT = 5


def copy_before_release(cluster, phone, proxy, action):
    """Returns a copy of `phone` from before it sent `action`, or None if the send deadline passed meanwhile."""
    proxy.is_download_suspended = True
    phone.call_daemon("action/submit", action=action, offline=True)
    copy = Device(cluster, f"copy-{action['request_id']}")
    phone.process.send_signal(signal.SIGSTOP)
    os.waitpid(phone.process.pid, os.WUNTRACED)
    shutil.copytree(phone.directory, copy.directory, ignore=shutil.ignore_patterns("daemon.*"))
    phone.process.send_signal(signal.SIGCONT)
    proxy.is_download_suspended = False

    def is_held_at_gate():
        return any(entry["state"] == "held" for entry in cluster.call_service("action/list")["actions"])

    wait_until(lambda: is_held_at_gate() or phone.get_status(action["request_id"])["state"] != "held", 30, "a release")
    return copy if is_held_at_gate() else None


def check_action(cluster):
    cluster.start_nodes()
    cluster.create_household()
    laptop, phone, proxy = cluster.join_device("laptop"), cluster.join_device("phone"), ConnectProxy()
    phone.environment["HOMESTATE_PROXY"] = proxy.url
    phone.start_daemon()

    # With this expiry the action stays on the device until a reading of the cloud's clock arrives.
    action = {"kind": "book", "expires_in_s": 86_400, "fresh_from": [laptop.id], "on_unavailable": "refuse"}
    for attempt in range(ATTEMPT_COUNT):
        action["request_id"] = f"trip-{attempt}"
        phone.call_daemon("sync")
        if copy := copy_before_release(cluster, phone, proxy, action):
            break
    require(copy, f"the gate holds none of {ATTEMPT_COUNT} actions")

    with patch("common.BINARY", BINARY if IS_CONTROL else os.environ["FD4C218_HOMESTATE"]):
        copy.run_command("sync")
    laptop.run_command("sync")
    phone.call_daemon("sync")
    status = phone.get_status(action["request_id"])
    return status["state"] == "committed", "committed", f"{status['state']} with the reason {status['reason']}"


run_scenario(check_action)
