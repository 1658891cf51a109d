"""The archive is at one location, and a copy at a second. A household is written and deleted, and the archive then
moves to the second location. `restore --household` must return the last write, or fail. The control makes no copy."""

from common import IS_CONTROL, Cluster, check_equal, run_script


def run_scenario(root):
    cluster = Cluster(root)
    first, second = cluster.create_location("first"), cluster.create_location("second")
    household = cluster.create_household()
    phone = cluster.join_device(household, "phone")
    cluster.call_service(household, "put", key="rule", value="old")
    cluster.run("cluster", "backup", "--location", first)
    if not IS_CONTROL:
        cluster.run("cluster", "backup", "--location", second)
    cluster.run("household", "remove-device", "--household", household, phone.id)
    cluster.call_service(household, "put", key="rule", value="new")
    cluster.run("household", "delete", "--household", household, "--yes")
    cluster.run("cluster", "move-archive", "--location", second)
    result = cluster.try_run("cluster", "restore", "--household", household)
    print(result)
    if result.exit_code != 0:
        print(cluster.run("cluster", "restore", "--household", household, "--location", first))
    actual = (cluster.get_values(household, "rule"), phone.try_run("sync").exit_code)
    check_equal(actual, (["new"], 1), "the rule, and the exit code of the removed device's sync")


run_script(run_scenario)
