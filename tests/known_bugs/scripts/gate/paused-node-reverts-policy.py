"""A confirmed policy or budget change is undone when a paused node resumes.

The owner makes two changes in a row while one node is paused. The device fails over, and both commands exit 0.
The resumed node then relays its copy of the first request, which the leader applies again. The control pauses no node.
"""

import os
import signal
import time

from common import IS_CONTROL, run_scenario

TRIAL_COUNT = 18


def run(cluster):
    cluster.start_nodes()
    cluster.create_household()
    laptop = cluster.join_device("laptop")
    laptop.start_daemon()

    def set_max_amount(amount):
        laptop.set_policy({"kinds": {"pay": {"max_amount": amount}, "*": {}}})

    def set_limit(amount):
        laptop.set_budget("small", amount)

    laptop.set_budget("large", 10_000_000)
    changes = [
        (
            "max_amount",
            set_max_amount,
            lambda: cluster.call_service("policy/show")["kinds"]["pay"]["max_amount"],
            "pay",
            "large",
        ),
        ("limit", set_limit, lambda: cluster.call_service("budget/show", name="small")["limit"], "other", "small"),
    ]
    findings = []
    for trial in range(TRIAL_COUNT):
        name, set_value, get_value, kind, budget = changes[len(findings)]
        pid = cluster.nodes[trial % 3]["pid"]
        if not IS_CONTROL:
            os.kill(pid, signal.SIGSTOP)
        try:
            set_value(500_000)
            set_value(5_000)
        finally:
            os.kill(pid, signal.SIGCONT)
        time.sleep(2)
        if (value := get_value()) != 5_000:
            action = {"request_id": f"payment-{trial}", "kind": kind, "spend": {"budget": budget, "amount": 400_000}}
            state = cluster.call_service("action/submit", action=action)["state"]
            findings.append(f"{name} {value} in trial {trial}, and a spend of 400000 is {state}")
            if len(findings) == len(changes):
                break
    return (
        not findings,
        "max_amount 5000 and limit 5000, the last confirmed values",
        "; ".join(findings) or "those values",
    )


run_scenario(run)
