"""A peer that saved over 12 MiB before its first catch-up serves no new device until it has reached the cloud.

Its catch-up lacks a value that a pending write supersedes. The control saves the backlog after that catch-up.
"""

import json

from common import IS_CONTROL, Cluster, check_equal, require, run_script


def run_scenario(root):
    cluster = Cluster(root, node_count=1)
    household = cluster.create_household()
    phone = cluster.join_device(household, "phone")
    hub, tablet = (cluster.join_device(household, name, should_sync=False) for name in ("hub", "tablet"))
    phone.run("put", "rule", "old")
    phone.run("sync")
    phone.run("put", "rule", "new")
    _, endpoint = phone.start_daemon("--offline", "--listen", "127.0.0.1:22000")

    path = root / "backlog.jsonl"
    path.write_text("\n".join(json.dumps({"key": f"note/{index}", "value": "x" * 10**6}) for index in range(14)))
    commands = [("import", str(path)), ("sync", "--peer", endpoint["listen_address"])]
    for command in reversed(commands) if IS_CONTROL else commands:
        hub.run(*command)

    _, endpoint = hub.start_daemon("--offline", "--listen", "127.0.0.1:22001")
    result = tablet.try_run("sync", "--peer", endpoint["listen_address"])
    is_refused = "too many unsent writes" in repr(result)
    require(is_refused or result.exit_code == 0, f"the sync succeeds or is refused: {result}")
    check_equal(is_refused, False, "the hub refuses the catch-up")


run_script(run_scenario)
