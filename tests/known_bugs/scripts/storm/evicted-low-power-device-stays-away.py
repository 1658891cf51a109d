# Known issue, rank 3: An evicted background device does not return after the retry delay.
# Needs 1 core for 90 s.
"""A node at `admission.max_connection_count` evicts the idle connection of a `--low-power` daemon, and then has room
again. The device must return after about five times `admission.retry_after_ms`, which is 10 s, and receive a new
rule.

With `--control` the daemon has no `--low-power`.
"""

import time

from common import IS_CONTROL, run_scenario, set_admission_limit, wait_until

TIMEOUT_S = 75


def evict_low_power_device(cluster):
    cluster.start_nodes(
        node_count=1, edit_configuration=lambda text: set_admission_limit(text, "max_connection_count", 1)
    )
    cluster.create_household()
    phone, laptop = cluster.join_device("phone"), cluster.join_device("laptop")
    phone.start_daemon(*([] if IS_CONTROL else ["--low-power"]))
    phone.call_daemon("sync")
    time.sleep(5)
    laptop.run_command("sync")
    wait_until(lambda: "connection limit" in str(phone.call_daemon("status")), 10, "the eviction of the phone")
    cluster.call_service("put", key="rule/flights", value="no red-eye flights")
    start_time = time.monotonic()
    has_rule = wait_until(lambda: phone.call_daemon("list", prefix="rule/")["items"], TIMEOUT_S)
    got = f"{'the' if has_rule else 'no'} rule after {time.monotonic() - start_time:.0f} s"
    return has_rule, f"the rule on the evicted device within {TIMEOUT_S} s", got


run_scenario(evict_low_power_device)
