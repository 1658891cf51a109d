"""Under 0.2.0 an owner writes off a lost watch's spent share, 300 of a daily budget. On the next day a restore loses
the laptop's spends of 310, and after an override the phone spends 300. After the upgrade the budget becomes monthly,
and the laptop reports. `spent` must be 910.

In the control the current release runs from the start. Needs faketime and FD4C218_HOMESTATE.
"""

import json
import os
import time

from common import BINARY, IS_CONTROL, Cluster, check_equal, require, run_script

DAY_S = 86400
NOW_S = int(time.time())
NOON_OFFSETS_S = (day * DAY_S + DAY_S // 2 - NOW_S % DAY_S for day in range(1, 40))
# Day 0 starts at noon on a Monday, and its month has the next three days.
MONDAY_OFFSETS_S = (offset for offset in NOON_OFFSETS_S if time.gmtime(NOW_S + offset).tm_wday == 0)
BASE_OFFSET_S = next(offset for offset in MONDAY_OFFSETS_S if time.gmtime(NOW_S + offset).tm_mday <= 25)


def set_day(cluster, devices, day):
    cluster.restart_at_offset(BASE_OFFSET_S + day * DAY_S, devices)


def set_budget(device, period):
    device.run("budget", "set", "food", "--limit", 1000, "--currency", "EUR", "--escrow", 300, "--period", period)
    device.run("sync")


def submit_spend(device, request_id, kind, amount, *options):
    spend = {"budget": "food", "amount": amount}
    action = {"request_id": request_id, "kind": kind, "executor": "none", "spend": spend}
    return device.submit_action(action, *options)["state"]


def run_scenario(root):
    cluster = Cluster(root, node_count=1, binary=BINARY if IS_CONTROL else os.environ["FD4C218_HOMESTATE"])
    set_day(cluster, [], 0)
    household = cluster.create_household()
    location = cluster.create_location("backups")
    devices = laptop, phone, watch = [cluster.join_device(household, name) for name in ("laptop", "phone", "watch")]
    set_day(cluster, devices, 0)
    laptop.run("policy", "set", "-", stdin=json.dumps({"kinds": {"gated": {}, "escrow": {"consistency": "escrow"}}}))
    set_budget(laptop, "day")
    laptop.run("budget", "split", "food", "watch=300")
    for device in (laptop, watch, watch):
        device.run("sync")
    require(submit_spend(watch, "offline", "escrow", 300, "--offline") == "committed", "the watch spent its share")
    cluster.run("household", "remove-device", watch.id, "--household", household)
    laptop.run("sync")
    laptop.run("budget", "write-off", "food", watch.id)
    for device in (phone, laptop, phone):
        device.run("sync")
    require(laptop.run("budget", "show", "food")["spent"] == 300, "the write-off is charged")
    cluster.run("cluster", "backup", "--location", location)
    cluster.run("cluster", "stop-archive")
    require(submit_spend(laptop, "lost", "gated", 300) == "committed", "the laptop's spend committed")
    set_day(cluster, devices, 1)
    require(submit_spend(laptop, "next-day", "gated", 10) == "committed", "the next day's spend committed")
    laptop.run("sync")

    cluster.replace_all_disks()
    waiver = ["--new-lineage", "--archive", cluster.create_location("new")] if IS_CONTROL else []
    cluster.run("cluster", "restore", "--location", location, *waiver)
    phone.run("sync")
    cluster.run("household", "override-restore-hold", "--household", household)
    phone.run("sync")
    require(submit_spend(phone, "second", "gated", 300) == "committed", "the phone's spend committed")
    cluster.binary = laptop.binary = phone.binary = BINARY
    set_day(cluster, devices, 2)
    set_budget(phone, "month")
    for device in (laptop, laptop, phone):
        device.run("sync")
    spent = phone.run("budget", "show", "food")["spent"]
    check_equal((spent, submit_spend(phone, "last", "gated", 300)), (910, "refused"), "spent, and a spend of 300")


run_script(run_scenario)
