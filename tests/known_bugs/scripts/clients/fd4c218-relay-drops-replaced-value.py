"""A relay that runs fd4c218 withholds from a new device an owner's unsent value, which a model's forbidden delete has
replaced. That device uploads first, and the cloud must keep the value beside the delete.

In the control the relay runs this release. Needs FD4C218_HOMESTATE.
"""

import json
import os
from unittest.mock import patch

from common import BINARY, IS_CONTROL, Device, get_values, require, run_test

RULE = "no red-eye. " * 6000


def use_relay_binary():
    return patch("common.BINARY", BINARY if IS_CONTROL else os.environ["FD4C218_HOMESTATE"])


def relay_writes(cluster):
    phone, laptop = cluster.join_device("phone"), cluster.join_device("laptop")
    with use_relay_binary():
        hub = cluster.join_device("hub")
    phone.run("policy", "set", "-", stdin=json.dumps({"writers": {"rule/": {"roles": ["owner"]}}}))
    api = laptop.start_daemon("--offline", "--listen", "127.0.0.1:21900")
    api.call("put", key="rule/flights", value=RULE)
    model = laptop.start_mcp()
    model.call_tool("forget", key="rule/flights")
    require(RULE not in get_values(api.call("get", key="rule/flights")), "the model has not deleted the rule")
    with use_relay_binary():
        hub.run("sync", "--peer", "127.0.0.1:21900")
        hub.start_daemon("--offline", "--listen", "127.0.0.1:21901")
    tablet = Device(cluster, "tablet")
    invite = cluster.run("household", "invite", "--household", cluster.household, "--member", "kim", "--role", "owner")
    tablet.run("join", "--name", "tablet", invite["invite"])
    tablet.run("sync", "--peer", "127.0.0.1:21901")
    tablet.run("sync")
    phone.run("sync")
    values = get_values(phone.run("get", "rule/flights", exit_codes=range(6)))
    return None if RULE in values else f"expected the rule in a conflict with the delete, got {values}"


run_test(relay_writes)
