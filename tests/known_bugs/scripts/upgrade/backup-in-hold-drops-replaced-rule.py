"""A restore from a backup that was made during a restore hold loses the rules that a forbidden write replaced.

Trigger: `cluster backup` between the two restores. The control leaves it out.
"""

import time

from common import IS_CONTROL, check_equal, run_test, sync_all

KEYS = ("rule/overwritten", "rule/deleted")


def test_confirmed_rules_survive(cluster):
    (owner,) = cluster.join_devices("owner")
    (member,) = cluster.join_devices("member", member="kim", role="member")
    cluster.create_backup()
    sync_all(owner, member)
    cluster.start_archive_outage()
    for key in KEYS:
        owner.run("put", key, "owner")
    sync_all(owner, member)
    owner.set_policy({"kinds": {"*": {}}, "writers": {"rule/": {"roles": ["owner"]}}})
    owner.sync()
    member.run("put", "rule/overwritten", "member")
    member.run("delete", "rule/deleted")
    cluster.restore_backup()
    member.sync()
    if not IS_CONTROL:
        cluster.create_backup()
    time.sleep(3)
    cluster.restore_backup()
    sync_all(owner, member)
    check_equal(list(owner.run("policy", "show")["writers"]), ["rule/"], "prefixes of writers")
    values = {key: owner.get_values(key) for key in KEYS}
    return all("owner" in versions for versions in values.values()), f"expected 'owner' in each item, got {values}"


run_test(test_confirmed_rules_survive)
