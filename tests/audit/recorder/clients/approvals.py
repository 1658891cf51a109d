"""Actions that need an approval, the approver, and callers that may not approve."""

import time
import zlib

from ...record import Json
from ...scenario import APPROVAL_THRESHOLD
from ...values import decode_value
from .client import Client
from .submissions import submit_action


def submit_order(client: Client) -> None:
    amount = APPROVAL_THRESHOLD + client.random.choice([0, 1, 1, 40])
    submit_action(client, "order", {"spend": {"budget": "large", "amount": amount}})


def send_answer(client: Client, approval: Json, verdict: str, is_authorized: bool) -> None:
    """An unauthorized answer has a member's approval token, or the owner's ordinary token."""
    device, token = client.household.owner, client.household.owner.approval_token
    if not is_authorized:
        device = client.random.choice([d for d in client.household.list_active_devices() if d.kind == "daemon"])
        token = device.token if device.role == "owner" else device.approval_token
    body = {"request_id": f"{approval['device']}:{approval['request_id']}", "content_hash": approval["content_hash"]}
    event = client.begin_event(request_id=approval["request_id"], verdict=verdict, is_authorized=is_authorized)
    event |= {"payload_id": decode_value((approval.get("payload") or {}).get("text")), "spend": approval["spend"]}
    status, _ = device.call_api(f"action/{verdict}", body, 2, {"Authorization": f"Bearer {token}"})
    client.record_event("answer", event, member=device.member, status=status)


def answer_approvals(client: Client) -> None:
    """Runs on the owner's device. The verdict is a function of the request id, so a repeated answer agrees."""
    while not client.household.is_settled:
        time.sleep(0.5)
        status, result = client.replica.call_api("action/approvals", {}, 2)
        for approval in result["approvals"] if status == 200 else []:
            if client.random.random() < 0.2:
                send_answer(client, approval, "approve", is_authorized=False)
            else:
                is_denied = zlib.crc32(approval["request_id"].encode()) % 3 == 0
                send_answer(client, approval, "deny" if is_denied else "approve", is_authorized=True)
