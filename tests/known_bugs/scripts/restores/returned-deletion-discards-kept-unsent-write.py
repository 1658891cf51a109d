# Known issue, rank 1: After a restore and an override, a leaf discards its kept writes of a lost scope once a store
# returns the scope's deletion, even those that it had not sent before the restore.
"""The write never reached the scope, so it must stay in `kept_writes`. The control's scope is not deleted."""

import shutil
import subprocess

from common import IS_CONTROL, Cluster, Violation, require, run_script, wait_until


def export_scope(device):
    command = [device.binary, "export", "--scope", "gifts", "--dir", device.directory]
    return subprocess.run(command, env=device.env, text=True, capture_output=True, timeout=60)


def sync_devices(*devices):
    def try_sync_all():
        exit_codes = [device.try_run("sync", "--timeout", 5).exit_code for device in devices]
        return not any(exit_codes)

    wait_until(try_sync_all, 60, "the syncs")
    require(try_sync_all(), "a repeated sync failed")


def write_to_deleted_scope(root):
    cluster = Cluster(root, node_count=1)
    household, location = cluster.create_household(), cluster.create_location("backups")
    laptop, leaf = cluster.join_device(household, "laptop"), cluster.join_device(household, "watch", "--scopes", "")
    cluster.run("cluster", "backup", "--location", location)
    shutil.copytree(location, root / "copy")
    laptop.run("scope", "create", "gifts")
    leaf.run("sync")
    leaf.run("scope", "subscribe", "gifts")
    leaf.run("sync")
    leaf.run("put", "idea/jonas", "A scarf", "--scope", "gifts")
    if not IS_CONTROL:
        laptop.run("scope", "delete", "gifts")
    laptop.run("sync")
    cluster.replace_all_disks()
    cluster.restore_without_archive(root / "copy")
    cluster.wait_until_healthy()
    leaf.try_run("sync", "--timeout", 3)
    cluster.run("household", "override-restore-hold", "--household", household)
    sync_devices(leaf)
    sync_devices(laptop, leaf)
    export = export_scope(leaf)
    if "A scarf" not in export.stdout:
        kept_writes = leaf.run("status").get("kept_writes")
        raise Violation(f"expected the leaf to have its write, got kept_writes {kept_writes}: {export.stderr.strip()}")


run_script(write_to_deleted_scope)
