"""A household's replicated state, on this device.

Reads and writes are local and work offline. An action runs only if what it read is still current.
"""

from ._device import Device, Plan, Transaction
from ._errors import (
    ConflictError,
    EffectFailed,
    HomestateError,
    InternalError,
    InvalidInputError,
    LockedError,
    NotFoundError,
    PermissionDeniedError,
    ResetError,
    UnavailableError,
)
from ._ffi.homestate_ffi import (
    ActionState,
    ActionStatus,
    Budget,
    Consistency,
    Executor,
    Outcome,
    Status,
    SyncOutcome,
    SyncReport,
)
from ._types import Action, Effect, Item, ItemList, ItemVersion, Spend

__all__ = [
    "Action", "ActionState", "ActionStatus", "Budget", "ConflictError", "Consistency", "Device", "Effect",
    "EffectFailed", "Executor", "HomestateError", "InternalError", "InvalidInputError", "Item", "ItemList",
    "ItemVersion", "LockedError", "NotFoundError", "Outcome", "PermissionDeniedError", "Plan", "ResetError",
    "Spend", "Status", "SyncOutcome", "SyncReport", "Transaction", "UnavailableError",
]  # fmt: skip
