"""A commit that a restored store answers as `unknown` must have a status, and accept a report."""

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
    check_equal(phone.submit_action(action)["outcome"], "unknown", "outcome of the retry")
    exit_codes = [
        phone.run_with_exit_code("action", *arguments, exit_codes=(0, 1))[0]
        for arguments in (("status", "a"), ("report", "a", "--outcome", "succeeded"))
    ]
    return exit_codes == [0, 0], f"expected exit codes [0, 0] of status and report, got {exit_codes}"


run_test(test)
