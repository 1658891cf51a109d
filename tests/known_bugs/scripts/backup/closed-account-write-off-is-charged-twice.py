# Known issue, rank 2: A restore loses a write-off and an action of the next period. If the write-off is repeated after
# an override, a late report charges it twice.
"""A restore loses the write-off of a lost watch's share of 300 of a daily budget, and the start of the next day. A new
phone repeats it on that day, and makes the budget monthly. When the absent laptop reports the first, `spent` is 600.

In the control the cluster is lost on the day of the first write-off. Needs faketime.
"""

import json
import os
import subprocess
import time

from common import IS_CONTROL, Cluster, Device, check_equal, require, run_script

DAY_S = 86400
NOW_S = int(time.time())
NOON_OFFSETS_S = (day * DAY_S + DAY_S // 2 - NOW_S % DAY_S for day in range(1, 30))
# Day 0 starts at noon on a Saturday, and its month has the next three days.
SATURDAY_OFFSETS_S = (offset for offset in NOON_OFFSETS_S if time.gmtime(NOW_S + offset).tm_wday == 5)
BASE_OFFSET_S = next(offset for offset in SATURDAY_OFFSETS_S if time.gmtime(NOW_S + offset).tm_mday <= 25)


def set_day(cluster, devices, day):
    library = subprocess.check_output(["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"], text=True).strip()
    env = {"LD_PRELOAD": library, "FAKETIME": f"+{BASE_OFFSET_S + day * DAY_S}"}
    env.update(FAKETIME_DONT_FAKE_MONOTONIC="1", FAKETIME_DISABLE_SHM="1")
    cluster.stop_nodes()
    cluster.env = {**os.environ, **env}
    cluster.start_nodes()
    for device in devices:
        device.env.update(env)


def set_budget(device, period):
    device.run("budget", "set", "food", "--limit", 1000, "--currency", "EUR", "--escrow", 300, "--period", period)
    device.run("sync")


def submit_spend(device, request_id, kind, amount, *options):
    spend = {"budget": "food", "amount": amount}
    action = {"request_id": request_id, "kind": kind, "executor": "none", "spend": spend}
    return device.submit_action(action, *options)["state"]


def sync_devices(*devices):
    for device in devices:
        device.run("sync")


def get_spent(device):
    return device.run("budget", "show", "food")["spent"]


def write_off_share(owner, lost, devices):
    owner.run("sync")
    owner.run("budget", "write-off", "food", lost.id)
    sync_devices(*devices, *devices)


def join_device(cluster, household, name):
    device = Device(cluster.root, name)
    device.env = {**cluster.env, **device.env}
    invite = cluster.run("household", "invite", "--household", household, "--member", "gisela", "--role", "owner")
    device.run("join", "--name", name, invite["invite"])
    device.run("sync")
    return device


def run_scenario(root):
    cluster = Cluster(root)
    set_day(cluster, [], 0)
    household = cluster.create_household()
    location = cluster.create_location("backups")
    devices = tablet, watch = [cluster.join_device(household, name) for name in ("tablet", "watch")]
    set_day(cluster, devices, 0)
    tablet.run("policy", "set", "-", stdin=json.dumps({"kinds": {"gated": {}, "escrow": {"consistency": "escrow"}}}))
    set_budget(tablet, "day")
    tablet.run("budget", "split", "food", "watch=300")
    sync_devices(*devices, *devices)
    require(submit_spend(watch, "offline", "escrow", 300, "--offline") == "committed", "the watch spent its share")
    cluster.run("household", "remove-device", watch.id, "--household", household)
    cluster.run("cluster", "backup", "--location", location)
    cluster.run("cluster", "stop-archive")
    write_off_share(tablet, watch, [tablet])
    laptop = join_device(cluster, household, "laptop")
    require(get_spent(laptop) == 300, "the write-off is charged")
    if not IS_CONTROL:
        set_day(cluster, [tablet, laptop], 1)
        require(submit_spend(tablet, "free", "gated", 0) == "committed", "the ledger has begun the next day")
        sync_devices(tablet, laptop)

    cluster.replace_all_disks()
    cluster.run("cluster", "restore", "--location", location)
    cluster.run("household", "remove-device", tablet.id, "--household", household)
    set_day(cluster, [laptop], 1)
    phone = join_device(cluster, household, "phone")
    write_off_share(phone, watch, [phone])
    set_budget(phone, "month")
    require(get_spent(phone) == 300, "the month has one write-off")
    sync_devices(laptop, laptop, phone)
    result = get_spent(phone), submit_spend(phone, "last", "gated", 600)
    check_equal(result, (300, "committed"), "spent, and a spend of 600")


run_script(run_scenario)
