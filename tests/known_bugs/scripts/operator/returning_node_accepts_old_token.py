"""Rotates both tokens while node 3 is partitioned. Clients with the old tokens then send requests to it, and it
returns."""

import hashlib
import threading
import time

from common import IS_CONTROL, Cluster, run_test

ROUND_COUNT = 3


def test_return(root):
    cluster = Cluster(root).start_all()
    household = cluster.create_household()
    for round_index in range(ROUND_COUNT):
        old_tokens, accepted = {api: cluster.read_token(api) for api in ("admin", "service")}, {}
        if not IS_CONTROL:
            cluster.partition_nodes([3])
        for api in old_tokens:
            cluster.run_command("cluster", "rotate-token", api)
            cluster.run_command("cluster", "rotate-token", api, "--finish")
        if IS_CONTROL:
            cluster.partition_nodes([3])
        time.sleep(5)
        key = f"written-with-old-token/{round_index}"
        hashes = [
            hashlib.sha256(token.encode()).hexdigest() for token in (old_tokens["admin"], cluster.read_token("admin"))
        ]
        requests = {
            "put": ("POST", f"/v1/households/{household}/put", old_tokens["service"], {"key": key, "value": "1"}),
            "owner invite": (
                "POST",
                f"/v1/admin/households/{household}/invites",
                old_tokens["admin"],
                {"member": "m", "role": "owner"},
            ),
            "admin token list": ("PUT", "/v1/admin/cluster/tokens/admin", old_tokens["admin"], {"hashes": hashes}),
        }

        def retry_request(name):
            deadline, status = time.monotonic() + 20, 0
            while status not in (200, 401) and time.monotonic() < deadline:
                status, body = cluster.send_request(3, *requests[name])
                time.sleep(0.05)
            if status == 200:
                accepted[name] = body

        clients = [threading.Thread(target=retry_request, args=(name,)) for name in requests]
        for client in clients:
            client.start()
        time.sleep(1)
        cluster.heal_partition()
        for client in clients:
            client.join()
        cluster.wait_until_healthy()
        if accepted:
            version_count = len(cluster.call_service(1, household, "get", {"key": key})[1]["versions"])
            old_admin_status = cluster.send_request(1, "GET", "/v1/admin/cluster", old_tokens["admin"])[0]
            return (
                f"expected 401 or 503 for the rotated tokens; got 200 for {sorted(accepted)} in round "
                f"{round_index + 1} "
                f"(stored versions: {version_count}; node 1 now answers the old admin token with {old_admin_status})"
            )


run_test(test_return)
