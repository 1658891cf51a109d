"""A reupload checks confirmed writes against the restored log's older policy, and brings back what they replaced."""

from common import IS_CONTROL, check_equal, run_test, sync_all


def test_confirmed_writes_are_unchanged(cluster):
    (owner,) = cluster.join_devices("owner")
    (member,) = cluster.join_devices("member", member="kim", role="member")
    owner.set_policy({"kinds": {"*": {}}, "writers": {"rule/": {"roles": ["owner"]}}})
    expected = {"rule/edited": ["new"], "rule/deleted": []}
    for key in expected:
        owner.run("put", key, "old")
    cluster.create_backup()
    sync_all(owner, member)
    cluster.start_archive_outage()
    owner.set_policy({"kinds": {"*": {}}, "writers": {"rule/": {"roles": ["owner"], "members": ["kim"]}}})
    sync_all(owner, member)
    member.run("put", "rule/edited", "new")
    member.run("delete", "rule/deleted")
    sync_all(member, owner)
    check_equal({key: owner.get_values(key) for key in expected}, expected, "values before the restore")
    if not IS_CONTROL:
        cluster.restore_backup()
    sync_all(owner, member)
    values = {key: owner.get_values(key) for key in expected}
    return values == expected, f"expected {expected}, got {values}"


run_test(test_confirmed_writes_are_unchanged)
