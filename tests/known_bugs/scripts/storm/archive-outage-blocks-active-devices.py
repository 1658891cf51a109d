# Known issue, rank 2: Returning idle devices block active ones during an archive outage.
# Not strict: it depends on timing.
# Needs 4 cores for 120 s.
"""While the archive is unreachable, 53 devices that were idle for longer than `store_idle_timeout_s` return with
backlogs of 16 KB to 7.5 MB. They wait for their activation, as documented. An active device of another household
then reconnects with a note of 40 KB and a held action. Its sync must complete, and the action must commit.

The admission limits are the defaults. With `--control` the archive is unreachable too, and the idle devices stay
offline.
"""

import base64
import os
import time
from concurrent.futures import ThreadPoolExecutor

from common import IS_CONTROL, require, run_scenario, wait_until

# Few large backlogs stand for the thousands of small ones of a reconnect storm.
LARGE_BACKLOG_BYTES = 35 * [7_500_000]
SMALL_BACKLOG_BYTES = [4_096_000 >> (index // 2) for index in range(18)]
MAX_VALUE_BYTES = 250_000
IDLE_TIMEOUT_S = 30
SYNC_TIMEOUT_S = 25


def draw_value(byte_count):
    return base64.b64encode(os.urandom(byte_count)).decode()


def return_during_archive_outage(cluster):
    cluster.start_nodes(
        node_count=1, edit_configuration=lambda text: f"store_idle_timeout_s = {IDLE_TIMEOUT_S}\n{text}"
    )
    cluster.start_archive()

    def create_idle_device(index, backlog_bytes):
        household = cluster.create_household()
        device = cluster.join_device(f"phone-{index}", household=household)
        sizes = [min(MAX_VALUE_BYTES, backlog_bytes - start) for start in range(0, backlog_bytes, MAX_VALUE_BYTES)]
        writes = [{"key": f"photo/{number}", "value_base64": draw_value(size)} for number, size in enumerate(sizes)]
        device.start_daemon("--offline")
        device.call_daemon("write", writes=writes)
        device.stop_daemon()
        return household, device

    def is_idle(household):
        return not cluster.run_command("household", "inspect", "--household", household)["active_devices"]

    backlog_bytes = LARGE_BACKLOG_BYTES + SMALL_BACKLOG_BYTES
    with ThreadPoolExecutor(4) as executor:
        households, phones = zip(
            *executor.map(create_idle_device, range(len(backlog_bytes)), backlog_bytes), strict=False
        )
    for household in households:
        wait_until(lambda: is_idle(household), 4 * IDLE_TIMEOUT_S, "the deactivation of an idle store")
    cluster.create_household()
    laptop = cluster.join_device("laptop")
    laptop.start_daemon()
    cluster.location.rename(cluster.root / "unmounted")
    time.sleep(2)
    for phone in () if IS_CONTROL else phones:
        phone.start_daemon()
        time.sleep(0.2)
    time.sleep(3)
    laptop.stop_daemon()
    laptop.start_daemon("--offline")
    laptop.call_daemon("put", key="memory/trip", value_base64=draw_value(40_000))
    laptop.submit_action({"request_id": "book", "kind": "book_flight"}, "--timeout", 0.1)
    laptop.stop_daemon()
    require(not is_idle(cluster.household), "the laptop is not active")
    report = laptop.run_command("sync", "--timeout", SYNC_TIMEOUT_S, exit_codes=(0, 1))
    state, upload_mib = laptop.get_status("book")["state"], cluster.read_metric(0, "bulk_upload_bytes") / 2**20
    got = f"a {state} action, {upload_mib:.2f} MiB of waiting uploads, and {report.get('error', 'a complete sync')}"
    return state == "committed" and report.get("complete"), "a commit and a complete sync of the active device", got


run_scenario(return_during_archive_outage)
