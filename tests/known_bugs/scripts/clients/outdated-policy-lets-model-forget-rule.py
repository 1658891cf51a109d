# Known issue, rank 2: Only a device checks that an MCP model keeps the keys under `required_reads`. If its copy of the
# policy lacks that entry, the model's delete or replacement of a rule stands.
"""In the control the model's device has the current policy."""

import json

from common import IS_CONTROL, get_values, run_test


def test_outdated_policy(cluster):
    phone, laptop = cluster.join_device("phone"), cluster.join_device("laptop")
    phone.run("put", "rule/no-red-eye", "true")
    phone.run("sync")
    laptop.run("sync")
    policy = {"kinds": {"book_flight": {"consistency": "gated", "required_reads": ["rule/"]}}}
    phone.run("policy", "set", "-", stdin=json.dumps(policy))
    if IS_CONTROL:
        laptop.run("sync")
    laptop.start_mcp("--offline").call_tool("forget", key="rule/no-red-eye", overwrite=True)
    laptop.run("sync")
    phone.run("sync")
    if "true" not in (values := get_values(phone.run("get", "rule/no-red-eye"))):
        return f"expected the rule to stay; got {values}"


run_test(test_outdated_policy)
