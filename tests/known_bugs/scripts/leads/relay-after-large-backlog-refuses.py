"""A peer with over 12 MiB of unsent writes serves no new device, if its log lacks a superseded value and it is then
relayed a transaction without one. The control leaves out that relay."""

import json

from common import IS_CONTROL, Cluster, check_equal, require, run_script


def run_scenario(root):
    cluster = Cluster(root, node_count=1)
    household = cluster.create_household()
    phone, laptop = (cluster.join_device(household, name) for name in ("phone", "laptop"))
    hub, watch, tablet = (
        cluster.join_device(household, name, should_sync=False) for name in ("hub", "watch", "tablet")
    )
    phone.run("put", "rule", "old")
    phone.run("sync")
    phone.run("put", "rule", "new")
    _, phone_endpoint = phone.start_daemon("--offline", "--listen", "127.0.0.1:22000")
    path = root / "backlog.jsonl"
    path.write_text("\n".join(json.dumps({"key": f"note/{index}", "value": "x" * 10**6}) for index in range(14)))
    hub.run("import", str(path))
    hub.run("sync", "--peer", phone_endpoint["listen_address"])
    _, hub_endpoint = hub.start_daemon("--offline", "--listen", "127.0.0.1:22001")

    for value in ("old", "new"):
        laptop.run("put", "seat", value)
    _, laptop_endpoint = laptop.start_daemon("--offline", "--listen", "127.0.0.1:22002")
    for endpoint in [laptop_endpoint] if IS_CONTROL else [laptop_endpoint, hub_endpoint]:
        watch.run("sync", "--peer", endpoint["listen_address"])

    result = tablet.try_run("sync", "--peer", hub_endpoint["listen_address"])
    is_refused = "too many unsent writes" in repr(result)
    require(is_refused or result.exit_code == 0, f"the sync succeeds or is refused: {result}")
    check_equal(is_refused, False, "the hub refuses the catch-up")


run_script(run_scenario)
