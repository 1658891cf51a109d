# Known issue, rank 2: The resolution of a peer's forbidden write is undone by the cloud.
"""An owner's device flags a peer's forbidden put, and the owner resolves that conflict with its token. After the
sync with the cloud, the resolved value is back as a conflict. The control syncs with the cloud before it reads and
resolves.
"""

from common import IS_CONTROL, require, run_test


def test(cluster):
    household = cluster.create_household()
    hub, phone = household.join_device("hub"), household.join_device("phone", "kim", "member")
    hub.run("put", "rule/bedtime", "20:00")
    hub.sync()
    phone.sync()
    hub.set_policy({"kinds": {}, "writers": {"rule/": {"roles": ["owner"]}}})
    phone.run("put", "rule/bedtime", "23:00", "--replaces", phone.run("get", "rule/bedtime")["token"])
    hub.start_daemon("--offline", "--listen", "127.0.0.1:7411")
    phone.sync("--peer", "127.0.0.1:7411")
    hub.stop_daemon()
    if IS_CONTROL:
        hub.sync()
    item = hub.run("get", "rule/bedtime", exit_codes=range(20))
    shown = sorted(version["value"] for version in item["versions"])
    require("23:00" in shown, f"the hub shows {shown}")
    hub.run("put", "rule/bedtime", "21:00", "--replaces", item["token"])
    hub.sync()
    values = sorted(version["value"] for version in hub.run("get", "rule/bedtime", exit_codes=range(20))["versions"])
    if shown == ["20:00", "23:00"] and values != ["21:00"]:
        return f"expected ['21:00'] after the resolution of {shown}; got {values}"


run_test(test)
