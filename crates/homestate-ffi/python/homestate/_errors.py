"""The exceptions of the package. A held or refused action is a result, not an exception."""

import functools
from collections.abc import Callable
from typing import ParamSpec, TypeVar

from ._ffi import homestate_ffi as ffi


class HomestateError(Exception):
    """The base of every error."""


class InvalidInputError(HomestateError, ValueError):
    """An argument is invalid or past a limit. Nothing was changed."""


class PermissionDeniedError(HomestateError, PermissionError):
    """The device's role, the policy or a certificate does not allow the call."""


class NotFoundError(HomestateError, LookupError):
    """The store, action or budget does not exist."""


class UnavailableError(HomestateError, ConnectionError):
    """The cloud or the peer was not reached in time. The call may be repeated."""


class LockedError(HomestateError):
    """Another process or handle has the store open."""


class QuotaExceededError(HomestateError):
    """The household's storage quota has no room: a write was not saved, or saved writes wait on this device."""


class InternalError(HomestateError):
    """A storage failure, such as a full disk."""


class ConflictError(HomestateError):
    """The item has concurrent versions, so it has no single value, or the current state does not allow the call."""


class ResetError(HomestateError):
    """The changes since the token are no longer known. List the prefix again."""


class EffectFailed(Exception):
    """Raised by an effect handler to state that certainly nothing happened."""


_ERROR_TYPES: dict[str, type[HomestateError]] = {
    "InvalidInput": InvalidInputError,
    "PermissionDenied": PermissionDeniedError,
    "NotFound": NotFoundError,
    "Unavailable": UnavailableError,
    "Locked": LockedError,
    "QuotaExceeded": QuotaExceededError,
    "Internal": InternalError,
    "Conflict": ConflictError,
}
_Parameters = ParamSpec("_Parameters")
_Result = TypeVar("_Result")


def translate_errors(function: Callable[_Parameters, _Result]) -> Callable[_Parameters, _Result]:
    """Replaces the generated exceptions with the ones above."""

    @functools.wraps(function)
    def call_function(*arguments: _Parameters.args, **keywords: _Parameters.kwargs) -> _Result:
        try:
            return function(*arguments, **keywords)
        except ffi.HomestateError as error:
            raise _ERROR_TYPES[type(error).__name__](str(error)) from None
        except UnicodeEncodeError as error:
            raise InvalidInputError(f"the text has a lone surrogate: {error}") from None

    return call_function
