"""A household's replicated state, on this device.

Reads and writes are local and work offline. An action runs only if what it read is still current.
"""

from ._async import AsyncDevice, AsyncPlan, AsyncScope
from ._device import Device, Plan, Scope, Transaction
from ._effects import Effect, EffectResult
from ._errors import (
    ConflictError,
    EffectFailed,
    HomestateError,
    InternalError,
    InvalidInputError,
    LockedError,
    NotFoundError,
    PermissionDeniedError,
    QuotaExceededError,
    ResetError,
    UnavailableError,
)
from ._ffi.homestate_ffi import (
    ActionAudit,
    ActionState,
    ActionStatus,
    ApplicationState,
    Budget,
    Consistency,
    ContestedCause,
    Executor,
    GroupStatus,
    Outcome,
    PendingApproval,
    ScopeInfo,
    Status,
    SyncOutcome,
    SyncReport,
    Verification,
)
from ._json import JsonText
from ._types import Action, Item, ItemList, ItemVersion, SearchHits, Spend

__all__ = [
    "ActionAudit",
    "Action", "ActionState", "ActionStatus", "ApplicationState", "Budget", "ConflictError", "Consistency",
    "ContestedCause", "Device", "Effect", "EffectFailed", "EffectResult", "Executor", "HomestateError", "InternalError",
    "InvalidInputError", "Item", "ItemList", "ItemVersion", "JsonText", "LockedError", "NotFoundError", "Outcome",
    "PermissionDeniedError", "Plan", "QuotaExceededError", "ResetError", "Spend", "Status", "SyncOutcome", "SyncReport",
    "GroupStatus", "PendingApproval", "Scope", "ScopeInfo", "Transaction", "UnavailableError", "Verification",
    "AsyncDevice", "AsyncPlan", "AsyncScope", "SearchHits",
]  # fmt: skip
