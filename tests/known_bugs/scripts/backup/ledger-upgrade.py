"""A daily budget of each earlier release keeps `spent` and its shares, and then becomes weekly.

The phone's clock is slow at Monday's spend, so nothing in the data of 0.1.0 dates it. Needs faketime, OLD_HOMESTATE,
FD4C218_HOMESTATE, HOMESTATE_0_3_0 and HOMESTATE_0_4_0.
"""

import json
import os
import time
from pathlib import Path

from common import BINARY, Cluster, Device, build_clock_env, check_equal, require, run_script

DAY_S = 86400
NOW_S = int(time.time())
NOON_OFFSETS_S = (day * DAY_S + DAY_S // 2 - NOW_S % DAY_S for day in range(4, 11))
MONDAY_OFFSET_S = next(offset for offset in NOON_OFFSETS_S if time.gmtime(NOW_S + offset).tm_wday == 0)
SET_BUDGET = ["budget", "set", "food", "--limit", 1000, "--currency", "EUR", "--escrow", 400, "--period"]


def submit_spend(device: Device, request_id: str, kind: str, amount: int, *options: str) -> None:
    spend = {"budget": "food", "amount": amount}
    action = {"request_id": request_id, "kind": kind, "executor": "none", "spend": spend}
    require(device.submit_action(action, *options)["state"] == "committed", f"the spend {request_id} committed")


def get_amounts(device: Device) -> tuple[int, int, list[int]]:
    budget = device.run("budget", "show", "food")
    return budget["spent"], budget["local_share"], [share["share"] for share in budget["shares"]]


def check_upgrade(root: Path, variable: str) -> None:
    cluster = Cluster(root, node_count=1, binary=os.environ[variable])
    household = cluster.create_household()
    devices = phone, watch = [cluster.join_device(household, name) for name in ("phone", "watch")]
    phone.run(*SET_BUDGET, "day")
    phone.run("policy", "set", "-", stdin=json.dumps({"kinds": {"gated": {}, "escrow": {"consistency": "escrow"}}}))
    phone.run("budget", "split", "food", "phone=100", "watch=300")
    for weekday in range(3):
        cluster.restart_at_offset(MONDAY_OFFSET_S + weekday * DAY_S, devices)
        if weekday == 0:
            phone.env.update(build_clock_env(MONDAY_OFFSET_S - 3 * DAY_S))
        for device in (phone, watch, phone):
            device.run("sync")
        submit_spend(phone, f"escrow-{weekday}", "escrow", 10, "--offline")
        submit_spend(phone, f"gated-{weekday}", "gated", 1)
    submit_spend(watch, "unreported", "escrow", 7, "--offline")
    phone.run("budget", "write-off", "food", watch.id)
    for _ in range(2):
        phone.run("sync")
    before = get_amounts(phone)
    require(before[0] == 311, f"today has two spends and the write-off: {before}")

    cluster.binary = phone.binary = watch.binary = BINARY
    check_equal(get_amounts(phone), before, f"{variable}: the amounts before the first sync")
    cluster.restart_at_offset(MONDAY_OFFSET_S + 2 * DAY_S, devices)
    phone.run("sync")
    check_equal(get_amounts(phone), before, f"{variable}: the amounts after it")
    waiver = ["--count-undated"] if variable == "OLD_HOMESTATE" else []
    if waiver:
        refusal = phone.try_run(*SET_BUDGET, "week")
        check_equal((refusal.exit_code, waiver[0] in refusal.stdout), (1, True), f"the refusal: {refusal}")
        phone.run("sync")
        check_equal(get_amounts(phone), before, "the amounts after the refusal")
    check_equal(phone.run(*SET_BUDGET, "week", *waiver)["spent"], 333, f"{variable}: the week's spent")
    watch.run("sync")
    check_equal(get_amounts(watch)[:2], (40, 300), f"{variable}: spent and the share after the watch's return")
    cluster.stop_nodes()


def run_scenario(root: Path) -> None:
    for variable in ("OLD_HOMESTATE", "FD4C218_HOMESTATE", "HOMESTATE_0_3_0", "HOMESTATE_0_4_0"):
        (root / variable).mkdir()
        check_upgrade(root / variable, variable)


run_script(run_scenario)
