# Known issue, rank 2: A restored store repeats a put, and a peer that runs 0.2.0 gets it ahead of the cloud. That
# peer's change feed misses its removal, so a mirror keeps the conflict.
"""A restored store repeats an overwritten put, and a peer that runs fd4c218 gets it ahead of the cloud. The
cloud retires the repetition. The peer's change feed has neither the key nor a reset, so a mirror keeps the conflict.

In the control the peer runs this release. Needs FD4C218_HOMESTATE.
"""

import os
import shutil

import common
from common import IS_CONTROL, require, run_scenario


def stop_daemon(device):
    device.process.terminate()
    device.process.wait(60)


def index_values(items):
    return {item["key"]: sorted(version["value"] for version in item["versions"]) for item in items}


def repeat_put(cluster, phone):
    shutil.copytree(phone.directory, cluster.root / "snapshot")
    phone.start_daemon()
    phone.call_daemon("put", key="note", value="retried", request_id="once")
    phone.call_daemon("put", key="note", value="later")
    phone.call_daemon("sync")
    stop_daemon(phone)
    shutil.rmtree(phone.directory)
    (cluster.root / "snapshot").rename(phone.directory)
    phone.start_daemon("--offline", "--listen", "127.0.0.1:0")
    phone.call_daemon("put", key="note", value="retried", request_id="once")


def follow_feed(cluster):
    cluster.start_nodes()
    cluster.create_household()
    phone = cluster.join_device("phone")
    repeat_put(cluster, phone)
    if not IS_CONTROL:
        common.BINARY = os.environ["FD4C218_HOMESTATE"]
    hub = cluster.join_device("hub")
    hub.run_command("sync")
    hub.run_command("sync", "--peer", phone.daemon["listen_address"])
    hub.start_daemon("--offline")
    listing = hub.call_daemon("list", prefix="")
    mirror, page = index_values(listing["items"]), {"cursor": listing["token"], "has_more": True}
    require(mirror == {"note": ["later", "retried"]}, f"the first listing is {mirror}")
    stop_daemon(hub)
    hub.start_daemon()
    for _ in range(2):
        hub.call_daemon("sync")
    expected = index_values(hub.call_daemon("list", prefix="")["items"])
    while page["has_more"]:
        page = hub.call_daemon("changes", prefix="", after=page["cursor"])
        mirror = expected if page["reset"] else mirror | index_values(page["items"])
    return mirror == expected, f"the mirror {expected}", mirror


run_scenario(follow_feed)
