# Known issue, rank 3: An audit forgets which versions a prefix read returned, once they are overwritten or deleted.
"""The audit of a committed action must keep naming the versions that its prefix read returned.

Trigger: the rule is overwritten after the commit. In the control the action has read the key instead of its prefix.
"""

from common import IS_CONTROL, Cluster, check_equal, require, run_script


def run_scenario(root):
    cluster = Cluster(root)
    phone = cluster.join_device(cluster.create_household(), "phone")
    version = phone.run("put", "rule/shoes/colour", "black")["version"]
    phone.run("sync")
    token = phone.run(*(("get", "rule/shoes/colour") if IS_CONTROL else ("list", "rule/shoes/")))["token"]
    require(
        phone.submit_action({"request_id": "shoes", "kind": "buy", "reads": [token]})["state"] == "committed",
        "the commit",
    )

    def list_versions():
        return [read["versions"] for read in phone.run("action", "audit", "shoes")["reads"]]

    require(list_versions() == [[version]], "the first audit names the version")
    phone.run("put", "rule/shoes/colour", "red")
    phone.run("sync")
    check_equal(list_versions(), [[version]], "`versions` of the audit's reads after the overwrite")


run_script(run_scenario)
