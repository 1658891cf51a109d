"""A write that `writers` forbids reaches a restored cloud before the report that brings the policy back."""

from common import IS_CONTROL, check_equal, run_test, sync_all


def test_forbidden_write_is_flagged(cluster):
    (owner,) = cluster.join_devices("owner")
    (member,) = cluster.join_devices("member", member="kim", role="member")
    for key in ("rule/device", "rule/service"):
        owner.run("put", key, "owner")
    cluster.create_backup()
    sync_all(owner, member)
    cluster.start_archive_outage()
    owner.set_policy({"kinds": {"*": {}}, "writers": {"rule/": {"roles": ["owner"]}}})
    owner.sync()
    check_equal(cluster.call_service("put", key="rule/service", value="service")[0], 403, "status before the restore")
    member.run("put", "rule/device", "member")
    cluster.restore_backup()
    if IS_CONTROL:
        owner.sync()
    member.sync()
    cluster.call_service("put", key="rule/service", value="service")
    sync_all(owner, member)
    check_equal(list(owner.run("policy", "show")["writers"]), ["rule/"], "prefixes of writers")
    values = {key: owner.get_values(key) for key in ("rule/device", "rule/service")}
    is_right = all(versions == ["owner"] or len(versions) > 1 for versions in values.values())
    return is_right, f"expected each forbidden write to be refused or flagged, got {values}"


run_test(test_forbidden_write_is_flagged)
