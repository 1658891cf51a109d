"""The open rebuilds a removed device's store, which can then never export its intact unsent write.

The control keeps store.lock and store.commit.
"""

from common import IS_CONTROL, Cluster, check_equal, require, run_script


def run_scenario(root):
    cluster = Cluster(root, node_count=1)
    household = cluster.create_household()
    laptop, phone = (cluster.join_device(household, name) for name in ("laptop", "phone"))
    laptop.run("put", "unsent", "1")
    phone.run("device", "remove", laptop.id)
    if not IS_CONTROL:
        for name in ("store.lock", "store.commit"):
            (laptop.directory / name).unlink()
    require("removed" in laptop.try_run("sync", "--timeout", 10).stdout, "the cloud refuses the device")
    export = laptop.try_run("export")
    check_equal((export.exit_code, "unsent" in export.stdout), (0, True), "the exit code, and the write in the export")


run_script(run_scenario)
