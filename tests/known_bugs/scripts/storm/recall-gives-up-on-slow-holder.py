# Known issue, rank 3: A connected holder's round trip rises to 600 ms after its handshake. The next recall takes it for
# vanished after 250 ms, and refuses a spend that the holder's share covers.
# Not strict: a slow handshake lengthens the timeout.
"""A connected holder's round trip rises to 600 ms after its handshake. The gate takes it for disconnected 250 ms into a
recall, and refuses a spend that its share covers.

The control has a round trip of 100 ms.
"""

import time

from common import IS_CONTROL, run_scenario, wait_until

ROUND_TRIP_S = 0.1 if IS_CONTROL else 0.6


def submit_spend(cluster):
    cluster.start_nodes()
    service = cluster.create_household()
    hub = cluster.join_device("hub")
    hub.set_budget("monthly", 100_000, 100_000)
    hub.start_daemon()
    hub.call_api("sync")
    wait_until(lambda: hub.get_budget("monthly")["local_share"] == 75_000, 20, "the hub's share")
    hub.proxy.delay_s = ROUND_TRIP_S / 2
    time.sleep(2)
    start_time = time.monotonic()
    action = {"request_id": "flight", "kind": "book", "spend": {"budget": "monthly", "amount": 40_000}}
    status = service.call_api("action/submit", action=action, timeout_s=20)
    got = f"{status['state']} ({status['reason']}) after {time.monotonic() - start_time:.2f} s"
    got += f", with the hub connected: {hub.call_api('status')['connected']}"
    return status["state"] == "committed", "a commit after the recall", got


run_scenario(submit_spend)
