# Known issue, rank 1: A cloud restore loses a shared scope, and a leaf's store is restored too. Its retry in the
# recreated scope repeats the effect.
"""A leaf runs a gated action in a shared scope. A restore without the archive loses the scope, and the leaf reports its
commit. Later the leaf's store is restored from a backup that precedes the action, with its guard intact. The
application creates the scope again. A retry of the same request id must not run the effect again.

With `--control` the scope is private.
"""

import json
import shutil

from common import IS_CONTROL, Cluster, check_equal, require, run_script


def create_scope(device):
    creation = ("scope", "create", "gifts", *(["--member", "gisela"] if IS_CONTROL else []))
    for arguments in (creation, ("sync",), ("scope", "subscribe", "gifts"), ("sync",)):
        device.run(*arguments)


def run_scenario(root):
    cluster = Cluster(root, node_count=1)
    watch = cluster.join_device(cluster.create_household(), "watch", "--prefixes", "rule/")
    cluster.create_passive_backup()
    create_scope(watch)
    shutil.copytree(watch.directory, root / "store-backup")
    effects = root / "effects"
    action = json.dumps({"request_id": "pay-1", "kind": "pay", "scope": "gifts", "executor": "device"})
    arguments = ("action", "submit", "-", "--exec", f"echo paid >> {effects}")
    require(watch.run(*arguments, stdin=action)["outcome"] == "succeeded", "the first submission succeeds")
    watch.run("sync")

    cluster.replace_all_disks()
    cluster.restore_without_archive(root / "passive")
    watch.run("sync")
    shutil.rmtree(watch.directory)
    shutil.copytree(root / "store-backup", watch.directory)
    watch.run("sync")
    create_scope(watch)
    watch.try_run(*arguments, stdin=action)
    check_equal(len(effects.read_text().split()), 1, "the number of effects of pay-1")


run_script(run_scenario)
