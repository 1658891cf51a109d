"""One action within every documented limit puts a batch into the log that no device can decode.

It has 7,600 reads of 1,000-byte keys, 8 writes of 1,040,000 bytes and a payload of 1,000,000 bytes, for the cloud
executor. The control has 6,000 reads. A clear error or refusal of the action is a correct result."""

from concurrent.futures import ThreadPoolExecutor

from common import IS_CONTROL, WebhookTarget, run_scenario


def run(cluster):
    cluster.start_nodes(webhooks={"*": WebhookTarget().configuration})
    cluster.create_household()
    phone = cluster.join_device("phone")
    keys = [f"rule/{index:05}/".ljust(1000, "k") for index in range(6000 if IS_CONTROL else 7600)]
    with ThreadPoolExecutor(4) as pool:
        tokens = list(pool.map(lambda key: cluster.call_service("get", key=key)["token"], keys))
    writes = [{"key": f"document/{index}", "value": "v" * 1_040_000} for index in range(8)]
    action = {
        "request_id": "large",
        "kind": "archive",
        "reads": tokens,
        "writes": writes,
        "executor": "cloud",
        "payload": "p" * 1_000_000,
    }
    status, body = cluster.try_service("action/submit", action=action)
    decision = f"status {status} {body.get('state') or body['error'][:120]}"
    read_status, read_body = cluster.try_service("get", key="document/0")
    put_status, _ = cluster.try_service("put", key="rule/seat", value="aisle")
    sync_error = phone.run_command("sync", "--timeout", 20, exit_codes=(0, 1)).get("error")
    has_later_write = bool(phone.run_command("get", "rule/seat")["versions"])
    return (
        (read_status, put_status, sync_error, has_later_write) == (200, 200, None, True),
        "a household that still serves reads, writes and syncs",
        f"submit: {decision}; get of its write: {read_status} {read_body.get('error', '')[:160]}; later "
        f"put: {put_status}; "
        f"sync error: {sync_error}; the device has the later put: {has_later_write}",
    )


run_scenario(run)
