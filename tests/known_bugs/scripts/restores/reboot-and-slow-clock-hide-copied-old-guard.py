"""The clock of a device of 0.3.0 is a minute behind the cloud's. The device syncs, and its home directory is
migrated with `cp -r`. After a reboot both stores are upgraded, and each spends the share offline. The total must not
exceed the escrow. Needs HOMESTATE_0_3_0 and libfaketime.

With `--control` the clocks agree.
"""

import os
import shutil
import subprocess
import time
import uuid

from common import BINARY, IS_CONTROL, Cluster, build_clock_env, check_equal, require, run_script

ESCROW = 100


def run_scenario(root):
    env = None if IS_CONTROL else {**os.environ, **build_clock_env(60)}
    cluster = Cluster(root, binary=os.environ["HOMESTATE_0_3_0"], node_count=1, env=env)
    phone = cluster.join_device(cluster.create_household(), "phone")
    phone.set_policy({"kinds": {"groceries": {"consistency": "escrow", "budget": "weekly"}}})
    phone.set_budget("weekly", 150, ESCROW)
    for _ in range(2):
        phone.run("sync")
        time.sleep(1.2)
    new_home, effects = root / "new-home", root / "effects"
    new_home.mkdir()
    subprocess.run(["cp", "-r", root / "phone", root / "phone-state", new_home], check=True)
    phone.binary = BINARY
    (root / "boot-id").write_text(f"{uuid.uuid4()}\n")
    subprocess.run(["mount", "--bind", root / "boot-id", "/proc/sys/kernel/random/boot_id"], check=True)

    def submit_spend(request_id):
        action = {
            "request_id": request_id,
            "kind": "groceries",
            "spend": {"budget": "weekly", "amount": ESCROW},
            "executor": "device",
        }
        return phone.submit_action(action, "--offline", "--exec", f"echo paid >> {effects}")

    require(submit_spend("first")["outcome"] == "succeeded", "the first spend succeeds")
    # The new machine has the same paths.
    for name in ("phone", "phone-state"):
        shutil.rmtree(root / name)
        (new_home / name).rename(root / name)
    submit_spend("second")
    check_equal(ESCROW * len(effects.read_text().splitlines()), ESCROW, "the amount spent offline")


run_script(run_scenario)
