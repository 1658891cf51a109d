"""Under 0.2.0 a lost watch's share of 300 is written off, and that period ends. After the upgrade, in the next month,
the daily budget becomes monthly, and a restore loses the refund of yesterday's spend of 600. The absent laptop reports
it after an override. `spent` must fall by 600. The write-off has no day, so the monthly period needs a waiver.

In the control the current release runs from the start. Needs faketime and FD4C218_HOMESTATE.
"""

import json
import os
import time

from common import BINARY, IS_CONTROL, Cluster, check_equal, require, run_script

DAY_S = 86400
NOW_S = int(time.time())
NOON_OFFSETS_S = (day * DAY_S + DAY_S // 2 - NOW_S % DAY_S for day in range(1, 33))
# Day 0 starts at noon on the 10th, so days 31 and 32 are in the next month.
BASE_OFFSET_S = next(offset for offset in NOON_OFFSETS_S if time.gmtime(NOW_S + offset).tm_mday == 10)
SET_BUDGET = ["budget", "set", "food", "--limit", 1000, "--currency", "EUR", "--escrow", 300, "--period"]
UNDATED_AMOUNT = 0 if IS_CONTROL else 300


def set_day(cluster, devices, day):
    cluster.restart_at_offset(BASE_OFFSET_S + day * DAY_S, devices)


def set_budget(device, period, *options):
    device.run(*SET_BUDGET, period, *options)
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
    set_day(cluster, devices, 31)
    phone.run("sync")
    require(submit_spend(laptop, "first", "gated", 600) == "committed", "the laptop's spend committed")
    cluster.binary = laptop.binary = phone.binary = BINARY
    set_day(cluster, devices, 32)
    if not IS_CONTROL:
        laptop.run("sync")
        before = laptop.run("budget", "show", "food")
        refusal = laptop.try_run(*SET_BUDGET, "month")
        check_equal((refusal.exit_code, "--count-undated" in refusal.stdout), (1, True), f"the refusal: {refusal}")
        laptop.run("sync")
        check_equal(laptop.run("budget", "show", "food"), before, "the budget after the refusal")
    set_budget(laptop, "month", "--count-undated")
    check_equal(laptop.run("budget", "show", "food")["spent"], 600 + UNDATED_AMOUNT, "the month's spent")
    cluster.run("cluster", "backup", "--location", location)
    cluster.run("cluster", "stop-archive")
    laptop.run("action", "refund", "first", "--refund-id", "refund", "--amount", 600)
    laptop.run("sync")

    cluster.replace_all_disks()
    cluster.run(
        "cluster", "restore", "--location", location, "--new-lineage", "--archive", cluster.create_location("new")
    )
    phone.run("sync")
    cluster.run("household", "override-restore-hold", "--household", household)
    phone.run("sync")
    require(submit_spend(phone, "second", "gated", 10) == "committed", "the phone's spend committed")
    for device in (laptop, laptop, phone):
        device.run("sync")
    spent = phone.run("budget", "show", "food")["spent"]
    require(laptop.run("action", "status", "first")["charged"] == 0, "the refund is recorded")
    state = submit_spend(phone, "last", "gated", 900 - UNDATED_AMOUNT)
    check_equal((spent, state), (10 + UNDATED_AMOUNT, "committed"), "spent, and a spend within the limit")


run_script(run_scenario)
