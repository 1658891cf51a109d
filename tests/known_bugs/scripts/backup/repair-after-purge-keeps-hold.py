# Known issue, rank 2: A restore loses a tombstone's purge, and a store with an unsent put of that key is repaired. It
# reports a possible loss although there is none, so the hold needs an override.
"""A phone deletes a note before a backup. The cloud purges the tombstone, and months later the phone puts the note
again offline. A restore from that backup loses the purge, and the phone repairs a page whose content the cloud has.
Nothing is lost, but the repair reports `is_incomplete`, so the hold does not end.

The control omits the damage. Needs faketime.
"""

import os
import signal
import subprocess
import time

from common import IS_CONTROL, Cluster, check_equal, require, run_script

# Each indexing adds at most 30 days to a tombstone's age, and the purge is due after about 400.
CLOCK_OFFSETS_DAYS = range(29, 2000, 29)
# One month shows the bug. The others cover maintenance that a restart interrupts.
MONTH_COUNT_AFTER_PURGE = 10


def set_clocks(cluster, device, offset_days):
    library = subprocess.check_output(["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"], text=True).strip()
    env = {"LD_PRELOAD": library, "FAKETIME": f"+{offset_days}d"}
    env.update(FAKETIME_DONT_FAKE_MONOTONIC="1", FAKETIME_DISABLE_SHM="1", NO_FAKE_STAT="1")
    cluster.stop_nodes(signal.SIGTERM)
    cluster.env = {**os.environ, **env}
    cluster.start_nodes()
    device.env.update(env)


def run_scenario(root):
    cluster = Cluster(root, node_count=1)
    household = cluster.create_household()
    location = cluster.create_location("backups")
    phone = cluster.join_device(household, "phone")
    phone.put_photo()
    phone.run("put", "note", "first")
    phone.run("sync")
    token = cluster.call_service(household, "list", prefix="note")["token"]
    phone.run("delete", "note")
    phone.run("sync")
    cluster.run("cluster", "backup", "--location", location)
    cluster.run("cluster", "stop-archive")

    offsets_days = iter(CLOCK_OFFSETS_DAYS)

    def advance_month():
        set_clocks(cluster, phone, next(offsets_days))
        cluster.call_service(household, "put", key="counter", value="1")
        # If the node's maintenance does not finish in this time, that of a later month does the work.
        time.sleep(1)

    while not cluster.call_service(household, "changes", prefix="note", after=token)["reset"]:
        advance_month()
    for _ in range(MONTH_COUNT_AFTER_PURGE):
        advance_month()
    phone.run("sync")
    phone.run("put", "note", "second")
    cluster.replace_all_disks()
    cluster.run("cluster", "restore", "--location", location)
    if not IS_CONTROL:
        phone.damage_photo()
    losses = phone.try_run("sync").parse_json().get("lost")
    phone.try_run("sync")
    require(not losses or (losses["write_count"], losses["records"]) == (0, []), "the repair lists no loss")
    require(cluster.get_values(household, "note") == ["second"], "the cloud has the put")
    hold = cluster.run("household", "inspect", "--household", household)["restore_hold"]
    check_equal(hold, None, f"the awaited devices after a repair with `lost` {losses}")


run_script(run_scenario)
