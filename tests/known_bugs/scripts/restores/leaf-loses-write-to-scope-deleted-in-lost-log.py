# Known issue, rank 1: A leaf loses its unsent write to a scope, without `kept_writes`, if a restore has lost the scope
# and another store returns its deletion.
"""The leaf is offline from its write until after the restore. The control has no restore."""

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
    laptop.run("scope", "delete", "gifts")
    laptop.run("sync")
    if not IS_CONTROL:
        cluster.replace_all_disks()
        cluster.restore_without_archive(root / "copy")
        cluster.wait_until_healthy()
    sync_devices(laptop, leaf)
    export = export_scope(leaf)
    if "A scarf" not in export.stdout:
        kept_writes = leaf.run("status").get("kept_writes")
        raise Violation(f"expected the leaf to have its write, got kept_writes {kept_writes}: {export.stderr.strip()}")


run_script(write_to_deleted_scope)
