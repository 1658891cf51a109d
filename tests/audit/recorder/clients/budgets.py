"""Spends, reports, refunds, transfers and changes of budgets."""

import contextlib
import time

from ...record import Json
from ...scenario import CLOUD, ESCROW_CAP, TIGHT_BUDGET
from .client import Client
from .submissions import report_outcome, request_decision, submit_action

REPORTS: list[Json] = [{"outcome": "failed"}, {"outcome": "succeeded"}, {"outcome": "succeeded", "charged": 1}]


def submit_spend(client: Client, kind: str, budget: str, amount: int) -> None:
    action: Json = {"spend": {"budget": budget, "amount": amount}}
    if client.replica.kind != "cloud" and client.random.random() < 0.8:
        action["executor"] = "device"
    submit_action(client, kind, action)


def submit_purchase(client: Client) -> None:
    submit_spend(client, "buy", "tight", client.random.randint(1, 12) if client.random.random() < 0.97 else 120)


def submit_family_purchase(client: Client) -> None:
    budget, max_amount = ("pocket", 30) if client.replica.has_allowance else ("family", 12)
    submit_spend(client, "treat", budget, client.random.randint(1, max_amount))


def refund_action(client: Client, request_id: str, refund_id: str, attempt_count: int) -> None:
    """Refunds the amount 1, however many attempts succeed."""
    event, body = client.begin_event(request_id=request_id), {"request_id": request_id, "refund_id": refund_id}
    statuses = [client.replica.call_api("action/refund", {**body, "amount": 1}, 1.5)[0] for _ in range(attempt_count)]
    client.record_event("refund", event, is_acknowledged=200 in statuses)


def settle_action(client: Client) -> None:
    """Reports the outcome of a committed spend, tries to contradict it, or refunds a part."""
    if not client.committed_spends:
        return
    submission = client.committed_spends.pop(client.random.randrange(len(client.committed_spends)))
    if submission.get("is_settled") or not request_decision(client, submission, "action/status"):
        return
    submission["is_settled"] = True
    action, outcome = submission["action"], submission["status"]["outcome"]
    request_id = action["request_id"]
    client.household.settling_request_ids.append(request_id)
    is_unknown = outcome == "unknown" and action["payload"]["mode"] == "mode-unknown"
    if is_unknown or action["executor"] == "none" and client.random.random() < 0.5:
        report_outcome(client, request_id, client.random.choice(REPORTS))
    elif outcome == "succeeded" and client.random.random() < 0.3:
        event = client.begin_event(request_id=request_id)
        status, _ = client.replica.call_api("action/report", {"request_id": request_id, "report": REPORTS[0]})
        client.record_event("contradiction", event, is_acknowledged=status == 200)
    elif not client.replica.is_offline() and client.replica.kind != "command":
        refund_action(client, request_id, "own", attempt_count=2)


def refund_foreign_action(client: Client) -> None:
    """The owner or the cloud service refunds an action that its submitter is settling."""
    if (client.replica.role == "owner" or client.replica.member == CLOUD) and not client.replica.is_offline():
        with contextlib.suppress(IndexError):
            refund_action(client, client.household.settling_request_ids.pop(), "foreign", attempt_count=1)


def transfer_share(client: Client) -> None:
    recipient = client.random.choice(client.household.list_active_devices())
    if client.replica.kind != "cloud" and recipient is not client.replica:
        amount = client.random.randint(1, 15)
        body = {"name": "tight", "device": recipient.id, "amount": amount, "transfer_id": client.create_id()}
        event = client.begin_event(amount=amount, isolation_id=client.replica.isolation_id)
        is_acknowledged = 200 in [client.replica.call_api("budget/transfer", body)[0] for _ in range(2)]
        end_isolation_id = client.replica.isolation_id
        client.record_event("transfer", event, is_acknowledged=is_acknowledged, end_isolation_id=end_isolation_id)


def read_budget(client: Client) -> None:
    event = client.begin_event()
    status, budget = client.call_api("budget/show", {"name": client.random.choice(["tight", "tight", "family"])})
    if status == 200:
        client.record_event("budget", event, budget={name: value for name, value in budget.items() if name != "shares"})


def manage_budget(client: Client) -> None:
    """As the owner, keeps raising the tight budget's limit, and splits and revokes its shares."""
    limit, owner = TIGHT_BUDGET["limit"], client.replica
    while not client.shared.is_stopping.value:
        time.sleep(2)
        limit += int(min(200, 5 / client.household.profile.think_time_s))
        if owner.is_offline():
            continue
        client.record_event("limit", client.begin_event(limit=limit))
        owner.call_api("budget/set", {"name": "tight", "limit": limit, "currency": "EUR", "period": "month"}, 1)
        devices, choice = client.household.list_active_devices(), client.random.random()
        if choice < 0.4:
            shares = {device.id: client.random.randrange(ESCROW_CAP // len(devices)) for device in devices}
            owner.call_api("budget/split", {"name": "tight", "shares": shares if choice < 0.2 else {}}, 1)
        elif choice < 0.45:
            owner.call_api("budget/revoke", {"name": "tight", "device": client.random.choice(devices).id}, 1)
