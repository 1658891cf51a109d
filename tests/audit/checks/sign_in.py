"""A JWT opens exactly its own household, until it expires or its member is removed."""

from ..scenario import CLOUD
from .history import History, Violations, describe_event
from .probes import iterate_accepted_probes


def check_invalid_tokens_are_refused(history: History) -> Violations:
    yield from iterate_accepted_probes(history, "invalid_token")


def check_removed_members_are_refused(history: History) -> Violations:
    yield from iterate_accepted_probes(history, "removed_member")


def check_valid_tokens_are_accepted(history: History) -> Violations:
    for error in history.events["error"]:
        if error["replica"] == CLOUD and error["status"] == 401 and "JWT" in error["detail"]:
            yield f"{describe_event(error)} got 401: {error['detail']}"
