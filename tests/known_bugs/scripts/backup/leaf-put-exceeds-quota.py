# Known issue, rank 3: A synchronized leaf saves and uploads a put that exceeds the quota, because it counts only its
# own bytes. It can take the household to twice the quota.
"""The phone fills most of the quota with a key outside the watch's subscription. The watch synchronizes, and then puts
a value that does not fit, which the quota must refuse.

With `--control` the watch is a full replica.
"""

from common import IS_CONTROL, Cluster, Device, check_equal, run_script

QUOTA_BYTES = 1_048_576
VALUE_BYTES = 800_000


def run_scenario(root):
    cluster = Cluster(root, node_count=1)
    household = cluster.create_household()
    cluster.run("household", "quota", "--household", household, "--set", QUOTA_BYTES)
    phone, watch = cluster.join_device(household, "phone"), Device(root, "watch")
    invite = cluster.run("household", "invite", "--household", household, "--member", "gisela", "--role", "owner")
    watch.run("join", "--name", "watch", *([] if IS_CONTROL else ["--prefixes", "rule/"]), invite["invite"])
    value_path = root / "value"
    value_path.write_bytes(b"x" * VALUE_BYTES)
    phone.run("put", "photo", "--file", value_path)
    phone.run("sync")
    watch.run("sync")
    result = watch.try_run("put", "rule/seat", "--file", value_path)
    watch.run("sync")
    print(cluster.run("household", "quota", "--household", household))
    is_refused = result.exit_code == 1 and "storage quota" in result.stderr
    check_equal(is_refused, True, f"the quota refuses the put of {VALUE_BYTES} bytes ({result})")


run_script(run_scenario)
