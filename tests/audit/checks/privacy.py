"""Nothing of a private scope reaches an outsider in plaintext, and each scope lists only its own keys."""

from ..scenario import PRIVATE_MARKER, PRIVATE_SCOPE, get_scope
from .history import History, Violations
from .probes import iterate_accepted_probes


def check_outsiders_get_errors(history: History) -> Violations:
    yield from iterate_accepted_probes(history, "audience")


def check_scopes_are_separate(history: History) -> Violations:
    for name, final in history.finals.items():
        for key in final["items"]:
            if final["item_scopes"].get(key) != get_scope(key):
                yield f"{name} lists {key} in the scope {final['item_scopes'].get(key)}"
        for request_id in final["actions"] if PRIVATE_SCOPE not in final["scopes"] else ():
            if history.submissions.get(request_id, {"action": {}})["action"].get("scope") == PRIVATE_SCOPE:
                yield f"the outsider {name} lists {request_id}"


def check_outsiders_files(history: History) -> Violations:
    for files in history.events["device_files"]:
        if files["is_outsider"] and PRIVATE_MARKER in files["matches"]:
            yield f"{files['matches'][PRIVATE_MARKER]} of the outsider {files['replica']} has private plaintext"


def check_logs_have_no_keys(history: History) -> Violations:
    yield from (f"{event['log']} has the key {event['key']}" for event in history.events["logged_key"])
