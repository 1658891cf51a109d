"""A policy that the operator sets during a hold flags a write that the lost log confirmed, after a second restore.

The control leaves the second restore out.
"""

import json
import urllib.request

from common import IS_CONTROL, OPENER, Cluster, check_equal, require, run_script


def set_policy(cluster, household, policy):
    token = (cluster.directory / "admin.token").read_text().strip()
    url = f"http://127.0.0.1:{cluster.base_port + 1}/v1/admin/households/{household}/policy"
    request = urllib.request.Request(url, json.dumps(policy).encode(), {"Authorization": f"Bearer {token}"})
    request.method = "PUT"
    OPENER.open(request, timeout=60).close()


def restore_cluster(cluster, location):
    cluster.replace_all_disks()
    cluster.run("cluster", "restore", "--location", location)


def run_scenario(root):
    cluster = Cluster(root)
    location, household = cluster.create_location("backups"), cluster.create_household()
    cluster.run("cluster", "backup", "--location", location)
    phone = cluster.join_device(household, "phone", role="member")
    cluster.run("cluster", "backup", "--location", location)
    location.rename(root / "unreachable")
    location.touch()
    phone.run("put", "rule/seat", "aisle")
    phone.run("sync")
    require(cluster.get_values(household, "rule/seat") == ["aisle"], "the cloud has the put")
    cluster.stop_nodes()
    location.unlink()
    (root / "unreachable").rename(location)
    restore_cluster(cluster, location)
    require(cluster.get_values(household, "rule/seat") == [], "the restore lost the put")

    set_policy(cluster, household, {"kinds": {"*": {}}, "writers": {"rule/": {"roles": ["owner"]}}})
    cluster.run("cluster", "backup", "--location", location)
    if not IS_CONTROL:
        restore_cluster(cluster, location)
    phone.run("sync")
    require(list(phone.run("policy", "show")["writers"]) == ["rule/"], "the phone has the operator's policy")
    values = cluster.get_values(household, "rule/seat")
    require("aisle" in values, "the report brought the put back")
    check_equal(values, ["aisle"], "the values of the confirmed put's item")


run_script(run_scenario)
