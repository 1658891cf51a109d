"""A list that runs while its leader's replica moves to another node must not say that the household does not exist."""

import collections
import os
import threading

from common import IS_CONTROL, create_cluster, run_main, wait_until

CLIENT_COUNT = 12


def test():
    with create_cluster(node_count=6) as cluster:
        cluster.start()
        household = cluster.create_household()
        for batch in range(10):
            writes = [{"key": f"memory/{index:04}/{batch}", "value": os.urandom(100).hex()} for index in range(1000)]
            cluster.call(household, "write", {"writes": writes, "request_id": str(batch)})
        statuses, errors, is_stopping = collections.Counter(), set(), threading.Event()

        def list_items():
            while not is_stopping.is_set():
                status, result = cluster.try_call(household, "list", {"limit": 10_000})
                statuses[status] += 1
                errors.update([result["error"]] if status == 404 else [])

        threads = [threading.Thread(target=list_items, daemon=True) for _ in range(CLIENT_COUNT)]
        for thread in threads:
            thread.start()
        for _ in range(3):
            if not IS_CONTROL and not errors:
                cluster.run("cluster", "drain-node", "--node", cluster.find_leader(household).id)
            wait_until(lambda: errors, 15)
        is_stopping.set()
        for thread in threads:
            thread.join()
        return not errors, "only status 200 or 503", f"{dict(statuses)} {sorted(errors)}"


run_main(test)
