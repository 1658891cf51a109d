"""An action that reads an absent key and writes it commits, and then fails its recheck although nothing has changed.

Between the read and the submission another writer puts and deletes the key. The control leaves those writes out.
A refusal of the action is a correct result too.
"""

from common import IS_CONTROL, WebhookTarget, run_scenario, wait_until


def run(cluster):
    target = WebhookTarget()
    cluster.start_nodes(webhooks={"*": target.configuration})
    cluster.create_household()
    laptop = cluster.join_device("laptop")
    token = laptop.run_command("get", "booking/friday")["token"]
    if not IS_CONTROL:
        cluster.call_service("put", key="booking/friday", value="draft")
        cluster.call_service("delete", key="booking/friday")
    action = {
        "request_id": "table-1",
        "kind": "book_table",
        "executor": "cloud",
        "reads": [token],
        "writes": [{"key": "booking/friday", "value": "booked"}],
    }
    status = laptop.submit_action(action)
    if status["state"] == "committed":
        wait_until(lambda: cluster.call_service("action/status", request_id="table-1").get("outcome"), 60, "an outcome")
        status = cluster.call_service("action/status", request_id="table-1")
    values = [version.get("value") for version in cluster.call_service("get", key="booking/friday")["versions"]]
    return (
        status["state"] == "refused" or len(target.requests) == 1,
        "a commit with 1 webhook, or a refusal",
        f"{status['state']}, outcome {status.get('outcome')} ({status.get('reason')}), "
        f"{len(target.requests)} webhooks, values {values}",
    )


run_scenario(run)
