# Known issue, rank 2: A store that runs 0.2.0 gets a local commit ahead of the cloud, from a peer or as a copy. It does
# not record that, so its later write under the reads sets `contested`.
"""The write of a device that runs fd4c218 sets `contested` for a commit that it had received from a peer.

In the control it runs this release. Needs FD4C218_HOMESTATE.
"""

import json
import os

from common import IS_CONTROL, Cluster, check_equal, require, run_script


def run_scenario(root):
    cluster = Cluster(root, node_count=1)
    household = cluster.create_household()
    phone = cluster.join_device(household, "phone")
    if not IS_CONTROL:
        cluster.binary = os.environ["FD4C218_HOMESTATE"]
    hub = cluster.join_device(household, "hub")
    phone.run("policy", "set", "-", stdin=json.dumps({"kinds": {"timer": {"consistency": "local"}}}))
    action = {"request_id": "tea", "kind": "timer", "reads": [phone.run("list", "rule/")["token"]]}
    require(phone.submit_action(action, "--offline")["state"] == "committed", "the commit")
    daemon, endpoint = phone.start_daemon("--offline", "--listen", "127.0.0.1:0")
    hub.run("sync", "--peer", endpoint["listen_address"])
    daemon.terminate()
    daemon.wait()
    require(hub.run("action", "status", "tea")["state"] == "committed", "the hub has the commit")
    hub.run("put", "rule/quiet", "21:00")
    for device in (hub, phone):
        device.run("sync")
    check_equal(phone.run("action", "status", "tea")["contested"], False, "contested")


run_script(run_scenario)
