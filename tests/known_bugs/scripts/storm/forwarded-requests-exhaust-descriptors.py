# Known issue, rank 2: Forwarded requests use up a node's descriptor reserve.
# Not strict: it depends on a race.
# Needs 8 cores for 30 s.
"""Twelve nodes have a descriptor limit of 1,024, so each accepts 64 HTTP connections. The cloud service keeps 56 to
each node, as behind a load balancer, and saves 672 items in one household after another. No node may run out of
descriptors.

With `--control` the service sends the same puts on 8 connections to each node.
"""

import http.client
import json
import os
from collections import Counter

from common import IS_CONTROL, run_scenario

NODE_COUNT, DESCRIPTOR_LIMIT, ITEM_COUNT = 12, 1024, 672
CONNECTION_COUNT = 8 if IS_CONTROL else 56


def put_through_every_node(cluster):
    cluster.start_nodes(node_count=NODE_COUNT, shard_count=2 * NODE_COUNT, descriptor_limit=DESCRIPTOR_LIMIT)
    cluster.start_archive()
    households = {}
    for _ in range(60):
        cluster.create_household()
        households.setdefault(cluster.find_leader_index(), cluster.household)
    headers = {"Authorization": f"Bearer {cluster.service_token}", "Content-Type": "application/json"}
    addresses = [node["http_address"] for node in cluster.nodes for _ in range(CONNECTION_COUNT)]
    connections, statuses = [http.client.HTTPConnection(address, timeout=30) for address in addresses], Counter()
    for batch, household in enumerate(2 * list(households.values())):
        for start in range(0, ITEM_COUNT, len(connections)):
            for index, connection in enumerate(connections):
                body = json.dumps({"key": f"memory/{batch}/{start + index}", "value": "imported"})
                connection.request("POST", f"/v1/households/{household}/put", body, headers)
            for connection in connections:
                response = connection.getresponse()
                response.read()
                statuses[response.status] += 1
        if statuses[503] > ITEM_COUNT // 2:
            break
    peak_count = max(len(os.listdir(f"/proc/{node['pid']}/fd")) for node in cluster.nodes)
    lines = [line for index in range(NODE_COUNT) for line in cluster.read_log(index).splitlines()]
    errors = Counter(json.loads(line)["message"] for line in lines if "Too many open files" in line)
    got = (
        f"{errors.total()} EMFILE errors, up to {peak_count} descriptors, the statuses {dict(statuses)}: {dict(errors)}"
    )
    return not errors, "no EMFILE error", got


run_scenario(put_through_every_node)
