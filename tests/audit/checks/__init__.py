"""One module for each promise. Each of its `check_` functions yields the violations in one household's history."""

from collections.abc import Callable

from . import (
    allowances,
    approvals,
    audit_trail,
    causality,
    cluster,
    contracts,
    convergence,
    durability,
    effects,
    erasure,
    escrow,
    event_feed,
    gate,
    justification,
    leaves,
    plans,
    privacy,
    schedules,
    search,
    sign_in,
)
from .history import History, Violations

Check = Callable[[History], Violations]

CORE_PROMISES = (durability, convergence, causality, gate, effects, escrow, contracts, justification)
ACTION_PROMISES = (approvals, plans, allowances, schedules, audit_trail)
OTHER_PROMISES = (privacy, leaves, erasure, event_feed, sign_in, search, cluster)

CHECKS: dict[str, Check] = {
    f"{module.__name__.rsplit('.', 1)[1]}.{name.removeprefix('check_')}": function
    for module in (*CORE_PROMISES, *ACTION_PROMISES, *OTHER_PROMISES)
    for name, function in vars(module).items()
    if name.startswith("check_")
}
