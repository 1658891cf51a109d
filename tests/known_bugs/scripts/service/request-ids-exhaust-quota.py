# Known issue, rank 3: The request ids of overwrites use up the quota, 82 bytes each, and no delete frees them.
# Overwrites and new actions then get 507 until the operator raises the quota.
# Needs 4 cores for 140 s.
"""Overwrites with a `request_id`, which TypeScript adds to every write, use up the quota and stop the gate.

The household has 16 items of one byte and the minimum quota. With --control the writes have no `request_id`.
"""

import uuid
from concurrent.futures import ThreadPoolExecutor

from common import IS_CONTROL, run_scenario

KEY_COUNT, WRITES_PER_KEY = 16, 1900


def run_test(cluster):
    cluster.start_nodes()
    household = cluster.create_household()
    cluster.run_command("household", "quota", "--household", household, "--set", 1 << 20)

    def count_refused_overwrites(index):
        for _ in range(WRITES_PER_KEY):
            request_id = {} if IS_CONTROL else {"request_id": str(uuid.uuid4())}
            if cluster.try_service("put", key=f"k/{index}", value="v", **request_id)[0] == 507:
                return 1
        return 0

    with ThreadPoolExecutor(KEY_COUNT) as pool:
        refused_count = sum(pool.map(count_refused_overwrites, range(KEY_COUNT)))
    for index in range(KEY_COUNT):
        cluster.call_service("delete", key=f"k/{index}")
    status, _ = cluster.try_service("action/submit", action={"request_id": "trip-1", "kind": "book_flight"})
    used_bytes = cluster.run_command("household", "quota", "--household", household)["used_bytes"]
    return (
        (refused_count, status) == (0, 200),
        "no refused overwrite, and status 200 for an action once every item is deleted",
        f"refused overwrites of {refused_count} keys, status {status}, and used_bytes {used_bytes}",
    )


run_scenario(run_test)
