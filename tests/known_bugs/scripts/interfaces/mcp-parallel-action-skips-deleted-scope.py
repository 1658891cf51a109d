# Known issue, rank 1: A parallel MCP action commits without the reads of a deleted scope.
# Not strict: it depends on a race.
"""Of two parallel MCP actions that were planned on a deleted scope's item, the second commits."""

import json

from common import IS_CONTROL, Cluster, McpSession, check_equal, run_script


def run_scenario(root):
    cluster = Cluster(root, node_count=1)
    household = cluster.create_household()
    laptop, phone = cluster.join_device(household, "laptop"), cluster.join_device(household, "phone")
    phone.run("scope", "create", "trip")
    phone.run("put", "plan", "book a flight and a hotel", "--scope", "trip")
    phone.run("sync")
    laptop.run("sync")
    session = McpSession(laptop)
    session.call_tool("recall", scope="trip", key="plan")
    # The control removes the same item with a delete.
    phone.run(*(["delete", "plan", "--scope", "trip"] if IS_CONTROL else ["scope", "delete", "trip"]))
    phone.run("sync")
    laptop.run("sync")
    request_ids = ["flight", "hotel"]
    for request_id in request_ids:
        arguments = {"request_id": request_id, "kind": "book", "executor": "none"}
        parameters = {"name": "submit_action", "arguments": arguments}
        session.send_message({"id": request_id, "method": "tools/call", "params": parameters})
    results = [json.loads(session.process.stdout.readline())["result"] for _ in request_ids]
    statuses = [json.loads(result["content"][0]["text"]) for result in results]
    committed_ids = [status["request_id"] for status in statuses if status.get("state") == "committed"]
    check_equal(committed_ids, [], "actions that committed although their recalled item was gone")


run_script(run_scenario)
