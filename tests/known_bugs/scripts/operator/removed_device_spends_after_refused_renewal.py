"""Removes one device and deletes another's household. Both need a new certificate when they next connect."""

import json

from common import IS_CONTROL, Cluster, require, run_test

POLICY = {"kinds": {"buy": {"consistency": "escrow", "budget": "weekly"}}}
BUDGETS = [{"name": "weekly", "limit": 80000, "currency": "EUR", "period": "week", "escrow": 24000}]
ACTION = {"request_id": "order-1", "kind": "buy", "executor": "device", "spend": {"budget": "weekly", "amount": 9000}}


def test_renewal(root):
    cluster = Cluster(root).start_all()
    households = {name: cluster.create_household(policy=POLICY, budgets=BUDGETS) for name in ("removed", "deleted")}
    devices = {name: cluster.join_device(household, name) for name, household in households.items()}
    for device in devices.values():
        device.run_command("sync")
        device.run_command("sync")
        require(device.run_command("budget", "show", "weekly")["local_share"] >= 9000, "the device has no share")
    cluster.run_command("household", "remove-device", "--household", households["removed"], devices["removed"].id)
    cluster.run_command("household", "delete", "--household", households["deleted"], "--yes")
    if not IS_CONTROL:
        cluster.run_command("cluster", "replace-device-issuer")
    effect_log = root / "effects.log"
    effect_log.touch()
    for name, device in devices.items():
        for _ in range(3):
            exit_code, output = device.try_command("sync", "--timeout", 20)
            require(exit_code == 1, f"sync exited {exit_code}: {output}")
        _, result = device.try_command(
            "action", "submit", "-", "--exec", f"echo {name} >> {effect_log}", stdin=json.dumps(ACTION)
        )
        print(f"{name}: sync: {output['error']!r}; action: {result.get('state')}")
    if effects := effect_log.read_text().split():
        return (
            "expected no escrow spend after the cloud has reported the removal or deletion; got a commit and "
            f"its effect on {effects}"
        )


run_test(test_renewal)
