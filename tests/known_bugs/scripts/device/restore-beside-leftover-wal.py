"""A store that is restored beside the WAL of its killed daemon skips a part of the log for good, undetected.

A clean exit removes the WAL, so a complete backup has none, and `tar -x` or `cp -a` leaves the later WAL in place.
--control stops the daemon with SIGTERM instead of SIGKILL.
"""

import json
import shutil

from common import IS_CONTROL, Violation, require, run_scenario


def run_test(cluster):
    phone, laptop = cluster.join_device("phone"), cluster.join_device("laptop")
    phone.import_lines({"key": f"trip/{index:05}", "value": "planned"} for index in range(1500))
    phone.run("put", "rule/red-eye", "allowed")
    phone.run("sync")
    laptop.run("sync")
    laptop.start_daemon("--offline")
    laptop.stop_daemon()
    shutil.copytree(laptop.directory, cluster.root / "backup")

    phone.run("put", "rule/red-eye", "never")
    phone.run("sync")
    laptop.run("sync")
    require(laptop.get_values("rule/red-eye") == ["never"], "the laptop lacks the new rule")
    laptop.start_daemon("--offline")
    laptop.call("put", key="trip/99999", value="planned")
    laptop.process.terminate() if IS_CONTROL else laptop.process.kill()
    laptop.process.wait()
    shutil.copytree(cluster.root / "backup", laptop.directory, dirs_exist_ok=True)

    exit_codes = [laptop.try_run(command)[0] for command in ("verify", "sync", "sync")]
    if exit_codes[-1] != 0:
        return  # A refusal is correct too.
    values = laptop.get_values("rule/red-eye")
    if values != ["never"]:
        action = {"request_id": "trip-1", "kind": "book_flight", "reads": [laptop.run("list", "rule/")["token"]]}
        state = laptop.try_run("action", "submit", "-", stdin=json.dumps(action))[1].get("state")
        raise Violation(
            f"expected rule/red-eye = ['never'] or a refusal, got {values} after verify, sync and sync exited "
            f"{exit_codes}; a gated action on that read is {state}"
        )


run_scenario(run_test)
