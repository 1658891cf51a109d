"""After a cloud restore, a new device's report erases an owner's confirmed rules, which a member may not change.

Trigger: the new device caught up from the member's device, and reports before the owner. In the control the owner
reports first."""

from common import IS_CONTROL, Device, check_equal, run_test, sync_all

KEYS = ("rule/overwritten", "rule/deleted")


def test_confirmed_rules_survive(cluster):
    (owner,) = cluster.join_devices("owner")
    (member,) = cluster.join_devices("member", member="kim", role="member")
    cluster.create_backup()
    sync_all(owner, member)
    watch = Device(cluster.root, "watch")
    invite = cluster.run("household", "invite", "--household", cluster.household, "--member", "kim", "--role", "member")
    watch.run("join", "--name", "watch", invite["invite"])
    cluster.start_archive_outage()
    for key in KEYS:
        owner.run("put", key, "owner")
    sync_all(owner, member)
    owner.set_policy({"kinds": {"*": {}}, "writers": {"rule/": {"roles": ["owner"]}}})
    owner.sync()
    member.run("put", "rule/overwritten", "member")
    member.run("delete", "rule/deleted")
    address = f"127.0.0.1:{cluster.base_port + 90}"
    with member.serve("--offline", "--listen", address):
        watch.run("sync", "--peer", address)
    cluster.restore_backup()
    if IS_CONTROL:
        owner.sync()
    sync_all(watch, owner, member)
    check_equal(list(owner.run("policy", "show")["writers"]), ["rule/"], "prefixes of writers")
    values = {key: owner.get_values(key) for key in KEYS}
    return all("owner" in versions for versions in values.values()), f"expected 'owner' in each item, got {values}"


run_test(test_confirmed_rules_survive)
