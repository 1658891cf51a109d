"""The policy, budgets, scopes and keys of every audited household.

| Prefix | Use |
|---|---|
| `register/` | Every client overwrites these keys, and names the versions that it has read |
| `once/`, `erase/` | Each key is put once, and may then be deleted or erased |
| `chain/`, `rule/` | Each key has one writer, whose sequences increase |
| `bulk/` | Large transactions |
| `counter/` | Only gated actions increment these keys |
| `result/` | The `writes` and `writes_on_success` of groups and sequences |
"""

from collections.abc import Sequence

from .record import Json

CLOUD = "cloud"
ESCROW_CAP = 300
APPROVAL_THRESHOLD = 50
VOID_OUTCOMES = ("failed", "not_run")
FORBIDDEN_KEYS = ("owner/forbidden", "grant/absent")
HOT_REGISTERS = [f"register/hot/{index}" for index in range(3)]

POLICY: Json = {
    "kinds": {
        "*": {},
        "buy": {"consistency": "escrow", "budget": "tight", "max_amount": 400},
        "treat": {"consistency": "escrow", "budget": "family"},
        "note": {"consistency": "local"},
        "rule": {"required_reads": ["rule/"]},
        "owner": {"roles": ["owner"]},
        "granted": {"grant": "grant/absent"},
        "order": {"budget": "large", "approval": {"above": APPROVAL_THRESHOLD, "roles": ["owner"]}},
    },
    "writers": {"owner/": {"roles": ["owner"]}},
}
UNGATED_KINDS = ("buy", "treat", "note")


def build_budget(name: str, limit: int, escrow: int) -> Json:
    return {"name": name, "limit": limit, "escrow": escrow, "currency": "EUR", "period": "month"}


TIGHT_BUDGET = build_budget("tight", 600, ESCROW_CAP)
FAMILY_BUDGET = build_budget("family", 1500, 200)
ALLOWANCE: Json = build_budget("pocket", 400, 100) | {"parent": "family"}
INITIAL_BUDGETS = [build_budget("large", 10**12, 0), TIGHT_BUDGET, FAMILY_BUDGET]

PRIVATE_SCOPE, SHARED_SCOPE = "private", "shared"
# Every key, value and payload of the private scope contains it.
PRIVATE_MARKER = "q7Zk2xVw9Lm4RtY8"
SCOPE_PREFIXES = {PRIVATE_SCOPE: f"register/{PRIVATE_MARKER}/", SHARED_SCOPE: "register/shared/"}
LEAF_PREFIXES = ("chain/", "counter/", "erase/", "once/", "register/hot/", "register/memo/", "result/", "rule/")


def get_scope(key: str) -> str | None:
    return next((scope for scope, prefix in SCOPE_PREFIXES.items() if key.startswith(prefix)), None)


def build_scope_field(key: str) -> Json:
    scope = get_scope(key)
    return {"scope": scope} if scope else {}


def is_key_visible(key: str, scopes: Sequence[str], prefixes: Sequence[str]) -> bool:
    """Returns whether a replica with these named `scopes` and `prefixes` of the default scope stores `key`."""
    scope = get_scope(key)
    return scope in scopes if scope else key.startswith(tuple(prefixes))


def get_mode_outcome(mode: str | None) -> str:
    """Returns the outcome with which an executor answers a payload's `mode`."""
    return {"mode-failed": "failed", "mode-unknown": "unknown"}.get(mode or "", "succeeded")
