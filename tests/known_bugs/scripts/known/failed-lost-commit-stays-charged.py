"""A `failed` report must free the spend of a commit whose record a restore of its store has lost."""

import shutil

from common import IS_CONTROL, check_equal, run_test, sync_all


def test(cluster):
    (phone,) = cluster.join_devices("phone")
    phone.run("budget", "set", "weekly", "--limit", 1000, "--currency", "EUR", "--period", "week", "--escrow", 400)
    phone.set_policy({"kinds": {"buy": {"consistency": "escrow", "budget": "weekly"}}})
    sync_all(phone)
    shutil.copytree(phone.directory, cluster.root / "snapshot")
    phone.handler = "exit 1"
    action = {"request_id": "a", "kind": "buy", "spend": {"budget": "weekly", "amount": 100}}
    check_equal(phone.submit_action(action, offline=True)["outcome"], "unknown", "outcome")
    if not IS_CONTROL:
        shutil.rmtree(phone.directory)
        (cluster.root / "snapshot").rename(phone.directory)
    sync_all(phone)
    phone.run("action", "report", "a", "--outcome", "failed")
    sync_all(phone)
    spent = phone.run("budget", "show", "weekly")["spent"]
    return spent == 0, f"expected spent 0, got {spent}"


run_test(test)
