# Known issue, rank 3: An effect ends `unknown`, and its scope is deleted. Nobody can then name the action to report or
# refund it, so its spend stays charged for its period.
"""The control reports the outcome without deleting the scope."""

from common import IS_CONTROL, require, run_scenario


def report_after_deletion(cluster):
    cluster.start_nodes()
    cluster.create_household()
    laptop = cluster.join_device("laptop")
    laptop.set_budget("weekly", 100)
    laptop.run_command("scope", "create", "gifts")
    spend = {"budget": "weekly", "amount": 30}
    action = {"request_id": "scarf", "kind": "buy", "scope": "gifts", "executor": "device", "spend": spend}
    status = laptop.submit_action(action, "--exec", "kill -9 $$")
    require(status["outcome"] == "unknown", "the outcome is not unknown")
    if not IS_CONTROL:
        laptop.run_command("scope", "delete", "gifts")
    laptop.run_command("action", "report", "scarf", "--outcome", "failed", exit_codes=range(10))
    laptop.run_command("sync")
    spent = laptop.run_command("budget", "show", "weekly")["spent"]
    return spent == 0, 0, spent


run_scenario(report_after_deletion)
