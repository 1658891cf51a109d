"""A small request can make the authority write more than one Raft entry holds. It must still complete."""

import json

from common import IS_CONTROL, Device, create_cluster, generate_base64, require, run_main

# Each case makes the authority write 35 MB of incompressible values, and 28 MB in the control.
GROUP_COUNT, VALUES_PER_GROUP, VALUE_BYTES = 4 if IS_CONTROL else 5, 7, 1_000_000


def generate_writes(group):
    return [
        {"key": f"photo/{group}/{index}", "value_base64": generate_base64(VALUE_BYTES)}
        for index in range(VALUES_PER_GROUP)
    ]


def upload_forbidden_deletes(cluster):
    """An offline member deletes photos that a new `writers` policy protects. Returns the failure, if any."""
    household = cluster.create_household()
    owner, member = Device(cluster, household, "owner"), Device(cluster, household, "member", "member")
    writes = [write for group in range(GROUP_COUNT) for write in generate_writes(group)]
    owner.run("import", "-", stdin="".join(json.dumps(write) + "\n" for write in writes))
    owner.run("sync")
    member.run("sync")
    owner.run("policy", "set", "-", stdin=json.dumps({"kinds": {"*": {}}, "writers": {"photo/": {"roles": ["owner"]}}}))
    for write in writes:
        member.run("delete", write["key"])
    member.run("put", "note", "from the member")
    for _ in range(2):
        exit_code, result = member.try_run("sync", "--timeout", 20)
        print(f"member's sync: exit {exit_code} {result}")
    if exit_code != 0 or not cluster.call(household, "get", {"key": "note"})["versions"]:
        return f"the member's sync exits {exit_code} and its put is not in the cloud"


def remove_awaited_device(cluster):
    """The operator removes a lost device that held actions wait for. Returns the failure, if any."""
    household = cluster.create_household()
    phone = Device(cluster, household, "phone")
    for group in range(GROUP_COUNT):
        action = {
            "request_id": f"action-{group}",
            "kind": "store_photos",
            "fresh_from": [phone.id],
            "writes": generate_writes(group),
        }
        result = cluster.call(household, "action/submit", {"action": action, "timeout_s": 0})
        require(result["state"] == "held", f"action {group}: {result}")
    for _ in range(3):
        exit_code, result = cluster.try_run("household", "remove-device", "--household", household, phone.id)
        print(f"remove-device: exit {exit_code} {result}")
        if exit_code == 0:
            return None
    return f"remove-device fails 3 times with {result.get('error')!r}"


def test():
    with create_cluster() as cluster:
        cluster.start()
        failures = list(filter(None, [upload_forbidden_deletes(cluster), remove_awaited_device(cluster)]))
        return not failures, "the sync and the removal to succeed", "; ".join(failures) or "that"


run_main(test)
