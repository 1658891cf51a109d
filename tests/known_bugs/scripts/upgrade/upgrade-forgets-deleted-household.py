"""A household that 0.1.0 deleted cannot be deleted again, and its upgraded device keeps spending. Needs
OLD_HOMESTATE."""

from common import IS_CONTROL, run_cli, run_test, sync_all


def test_device_stops_spending(cluster):
    (phone,) = cluster.join_devices("phone")
    phone.run("budget", "set", "food", "--limit", 10000, "--currency", "EUR", "--period", "month", "--escrow", 4000)
    phone.set_policy({"kinds": {"order": {"consistency": "escrow", "budget": "food"}}})
    sync_all(phone)
    deletion = ["household", "delete", "--household", cluster.household, "--yes", "--cluster", cluster.directory]
    if not IS_CONTROL:
        run_cli(*deletion)
    cluster.upgrade()
    exit_code, _ = run_cli(*deletion, exit_codes=(0, 1))
    phone.run("sync", "--timeout", 5, exit_codes=(1,))
    status = phone.submit_action(
        {"request_id": "order-1", "kind": "order", "spend": {"budget": "food", "amount": 500}}, offline=True
    )
    return cluster.get_effect_count() == 0, (
        f"expected no effect after the device has reached the cloud, got {status['state']}; `household "
        "delete` after the "
        f"upgrade exited {exit_code}"
    )


run_test(test_device_stops_spending, is_old=True)
