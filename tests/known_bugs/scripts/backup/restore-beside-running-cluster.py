"""A restore without `--take-over` takes a running cluster's second location, and that cluster's backups there fail.

Trigger: the location receives backups, and the archive is elsewhere. The control restores from the archive's location.
"""

from common import IS_CONTROL, Cluster, check_equal, run_script


def run_scenario(root):
    production = Cluster(root, "production")
    archive_location, second_location = production.create_location("archive"), production.create_location("second")
    production.create_household()
    for location in (archive_location, second_location):
        production.run("cluster", "backup", "--location", location)
    location = archive_location if IS_CONTROL else second_location
    drill = Cluster(root, "drill", base_port=22000)
    restore = drill.try_run("cluster", "restore", "--location", location)
    backup = production.try_run("cluster", "backup", "--location", location)
    print(f"the drill's restore: {restore}\nproduction's next backup: {backup}")
    check_equal(
        backup.exit_code, 0, f"production's backup after a restore without --take-over (exit {restore.exit_code})"
    )


run_script(run_scenario)
