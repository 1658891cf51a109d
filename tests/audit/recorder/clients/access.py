"""Requests that must be refused: outside a scope's audience or a leaf's subscription, or with a wrong token."""

import time

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from ...record import Json
from ...scenario import PRIVATE_SCOPE
from ..identity_provider import sign_token
from .client import Client

# Below the 64 members of a household that can sign in.
MAX_GUEST_COUNT = 30


def send_probe(client: Client, rule: str, operation: str, body: Json, token: str | None = None) -> None:
    event = client.begin_event(rule=rule, operation=operation)
    headers = {"Authorization": f"Bearer {token}"} if token else None
    status, result = client.replica.call_api(operation, body, headers=headers)
    client.record_event("probe", event, status=status, detail=str(result)[:200])


def probe_unreadable_keys(client: Client) -> None:
    if PRIVATE_SCOPE not in client.replica.scopes:
        send_probe(client, "audience", "list", {"prefix": "", "scope": PRIVATE_SCOPE})
    if client.replica.is_leaf:
        send_probe(client, "subscription", "list", {"prefix": client.random.choice(["", "bulk/", "register/"])})


def probe_tokens(client: Client) -> None:
    """Signs members in and has the owner remove them. Meanwhile it sends their tokens, and invalid ones."""
    household, owner = client.household, client.household.owner
    invalid_tokens = [
        sign_token("0-0123456789abcdef", "web"),
        sign_token(household.id, "web", lifetime_s=-3600),
        sign_token(household.id, "web", key=Ed25519PrivateKey.generate()),
        sign_token(household.id, "cloud"),
    ]
    removed_tokens: list[str] = []
    guest_count = 0
    while not household.is_settled:
        time.sleep(0.4)
        send_probe(client, "invalid_token", "get", {"key": "rule/"}, client.random.choice(invalid_tokens))
        if removed_tokens:
            token = client.random.choice(removed_tokens[-client.random.choice([1, MAX_GUEST_COUNT]) :])
            send_probe(client, "removed_member", "get", {"key": "rule/"}, token)
        if guest_count < MAX_GUEST_COUNT and client.random.random() < 0.1 and not client.shared.is_stopping.value:
            guest_count += 1
            member = f"guest{guest_count}"
            token = sign_token(household.id, member)
            status, _ = client.replica.call_api("get", {"key": "rule/"}, headers={"Authorization": f"Bearer {token}"})
            headers = {"Authorization": f"Bearer {owner.approval_token}"}
            if status == 200 and owner.call_api("member/remove", {"member": member}, headers=headers)[0] == 200:
                removed_tokens.append(token)
                client.record_event("member_removal", client.begin_event(member=member))
