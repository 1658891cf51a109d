"""`verify-backup` passes although one damaged object makes every restore and every backup fail.

Trigger: one flipped bit in `homestate-v2/owners/*`. The control leaves it out.
"""

from common import IS_CONTROL, Cluster, Violation, check_equal, flip_last_bit, run_script


def run_scenario(root):
    cluster = Cluster(root)
    location, household = cluster.create_location("backups"), cluster.create_household()
    cluster.call_service(household, "put", key="rule", value="kept")
    cluster.run("cluster", "backup", "--location", location)
    if not IS_CONTROL:
        flip_last_bit(max((location / "homestate-v2/owners").iterdir()))
    verification = cluster.try_run("cluster", "verify-backup", "--location", location)
    repair = cluster.try_run("cluster", "backup", "--full", "--location", location)
    cluster.replace_all_disks()
    restore = cluster.try_run("cluster", "restore", "--location", location, "--allow-gaps", "--take-over")
    print(f"verify-backup: {verification}\nbackup --full: {repair}\nrestore: {restore}")
    if restore.exit_code != 0:
        raise Violation(
            "expected that `backup --full` leaves a restorable location, got the exit codes "
            f"verify-backup {verification.exit_code}, backup --full {repair.exit_code}, restore {restore.exit_code}"
        )
    check_equal(cluster.get_values(household, "rule"), ["kept"], "`rule` after the restore")


run_script(run_scenario)
