"""After a cloud restore, a retry of a stored write with its request_id must return the first version.

The backup location is unavailable for the last writes, so the restore loses them and a device uploads them again. The
write's `replaces` is a list token from that lost part of the log. --control uses the token of a `get`.
"""

from common import Device, get_values, run_scenario, wait_until


def check_write_retry(cluster, is_control):
    cluster.start()
    cluster.create_household()
    phone = Device(cluster, "phone")
    phone.run("sync")
    cluster.create_backup()
    phone.run("sync")
    location = cluster.root / "backups"
    location.rename(cluster.root / "unmounted")
    location.touch()
    cluster.call("put", key="rule/seat", value="window")
    read = cluster.call("get", key="rule/seat") if is_control else cluster.call("list", prefix="rule/")
    request = {"key": "rule/seat", "value": "aisle", "replaces": read["token"], "request_id": "edit-1"}
    first_result = cluster.call("put", **request)
    phone.run("sync")
    for process in cluster.nodes.values():
        process.kill()
        process.wait()
    location.unlink()
    (cluster.root / "unmounted").rename(location)
    cluster.restore_backup()
    phone.run("sync")
    wait_until(
        lambda: not cluster.run_admin("household", "inspect", "--household", cluster.household)["restore_hold"],
        30,
        "end of the hold",
    )
    item = cluster.call("get", key="rule/seat")
    if [version["version"] for version in item["versions"]] != [first_result["version"]]:
        raise RuntimeError(f"expected the reuploaded write, got {get_values(item)}")
    retry = cluster.try_call("put", **request)
    return retry == (200, first_result), (200, first_result), retry


run_scenario(check_write_retry)
