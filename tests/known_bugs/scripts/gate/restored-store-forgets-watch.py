# Known issue, rank 2: A store is restored from before a commit, and its guard lacks the reads, as on a new machine. A
# concurrent write under them sets `contested` only if the action is resubmitted.
"""A gated commit does not become `contested` once its submitter's store is restored from before it without its
guard, as on a new machine.

The control keeps the guard.
"""

import shutil

from common import IS_CONTROL, require, run_scenario


def contest_after_restore(cluster):
    cluster.start_nodes()
    cluster.create_household()
    laptop, phone = cluster.join_device("laptop"), cluster.join_device("phone")
    shutil.copytree(laptop.directory, cluster.root / "backup")
    phone.run_command("put", "rule/red-eye", "no")
    booking = {"request_id": "trip", "kind": "book", "reads": [laptop.run_command("list", "rule/")["token"]]}
    require(laptop.submit_action(booking)["state"] == "committed", "the booking has not committed")
    shutil.rmtree(laptop.directory)
    shutil.copytree(cluster.root / "backup", laptop.directory)
    if not IS_CONTROL:
        shutil.rmtree(laptop.environment["XDG_STATE_HOME"])
    laptop.run_command("sync")
    for device in (phone, laptop, laptop):
        device.run_command("sync")
    is_contested = laptop.get_status("trip")["contested"]
    return is_contested, "contested True", f"contested {is_contested}"


run_scenario(contest_after_restore)
