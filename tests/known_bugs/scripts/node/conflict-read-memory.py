"""Reads of an item with many concurrent versions must stay within a node's HTTP memory budget."""

import collections
import http.client
from concurrent.futures import ThreadPoolExecutor

from common import IS_CONTROL, MIB, create_cluster, require, run_main

VERSION_COUNT, CLIENT_COUNT, LIMIT_MIB = 150, 16, 1024


def test():
    with create_cluster() as cluster:
        for node in cluster.nodes:
            node.set_config(worker_thread_count=16)
        cluster.start()
        household = cluster.create_household()
        token = cluster.call(household, "get", {"key": "document"})["token"]
        for index in range(VERSION_COUNT):
            # The control stores the same values under separate keys.
            target = {"key": f"document/{index}"} if IS_CONTROL else {"key": "document", "replaces": token}
            status, result = cluster.try_call(household, "put", {**target, "value": f"{index:04}" * 250_000})
            require(status == 200 or index > 0, f"the first put returned {status}: {result}")
        leader = cluster.find_leader(household)

        def read_items(_):
            connection = http.client.HTTPConnection(leader.http_address, timeout=100)
            connection.request(
                "GET",
                f"/v1/households/{household}/{'list' if IS_CONTROL else 'get?key=document'}",
                headers={"Authorization": f"Bearer {cluster.service_token}"},
            )
            response = connection.getresponse()
            while response.read(MIB):
                pass
            return response.status

        statuses = collections.Counter(ThreadPoolExecutor(CLIENT_COUNT).map(read_items, range(CLIENT_COUNT)))
        peak_mib = leader.read_memory_mib()
        return peak_mib < LIMIT_MIB, f"a peak below {LIMIT_MIB} MiB", f"{peak_mib} MiB, statuses {dict(statuses)}"


run_main(test)
