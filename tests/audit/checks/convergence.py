"""P1: every write and decision reaches every replica, the change feed and the archive, with its conflict flag."""

from ..record import Event, Json
from ..scenario import CLOUD, get_scope, is_key_visible
from .history import History, Violations, describe_event, has_one_epoch, summarize_status

COMMIT_FIELDS = ("contested", "reason", "write_versions")


def compare_items(label: str, actual: Json, expected: Json) -> Violations:
    for key in sorted(actual.keys() | expected.keys()):
        if actual.get(key) != expected.get(key):
            yield f"{label} has {key}={actual.get(key)}, expected {expected.get(key)}"


def get_visible_items(history: History, final: Event) -> Json:
    items = history.final_items.items()
    return {key: versions for key, versions in items if is_key_visible(key, final["scopes"], final["prefixes"])}


def get_default_scope(items: Json) -> Json:
    return {key: versions for key, versions in items.items() if not get_scope(key)}


def check_items_converge(history: History) -> Violations:
    for name, final in history.finals.items():
        if not final["is_leaf"]:
            yield from compare_items(name, final["items"], get_visible_items(history, final))


def check_decisions_converge(history: History) -> Violations:
    """A device's own refusal need not replicate, and a leaf has only its own actions."""
    for name, final in history.finals.items():
        for request_id in final["actions"].keys() | history.final_actions.keys():
            actual, expected = final["actions"].get(request_id), history.final_actions.get(request_id)
            is_foreign = final["is_leaf"] and history.submissions.get(request_id, {}).get("replica") != name
            if not actual and expected and (is_foreign or expected["scope"] not in (None, *final["scopes"])):
                continue
            if all(not status or status["state"] == "refused" for status in (actual, expected)):
                continue
            summaries = [
                s and [summarize_status(s), *(s[field] for field in COMMIT_FIELDS)] for s in (actual, expected)
            ]
            if summaries[0] != summaries[1]:
                yield f"{name} has {request_id} as {summaries[0]}, expected {summaries[1]}"


def check_budgets_converge(history: History) -> Violations:
    amounts = {
        name: {budget: (status["limit"], status["spent"]) for budget, status in final["budgets"].items()}
        for name, final in history.finals.items()
    }
    for name in amounts:
        yield from compare_items(name, amounts[name], amounts[CLOUD])


def check_conflicts_are_flagged(history: History) -> Violations:
    """`conflicts` and `status` agree with the items, and each page is sorted and has the right flags."""
    for name, final in history.finals.items():
        keys = sorted(key for key, versions in get_default_scope(final["items"]).items() if len(versions) > 1)
        status = final["status"]
        if final["conflicts"] is not None and sorted(final["conflicts"]) != keys:
            yield f"{name} lists the conflicts {final['conflicts']}, expected {keys}"
        if status and (status["conflict_count"] != len(keys) or status["unsynced_writes"]):
            yield f"{name} has {len(keys)} conflicts and the status {status}"
    for read in history.events["malformed_read"]:
        yield f"the read of {read['key']} by {describe_event(read)}: {read['detail'][:3]}"


def check_change_feed(history: History) -> Violations:
    for mirror in history.events["mirror"]:
        items = get_default_scope(history.final_items)
        expected = {key: versions for key, versions in items.items() if key.startswith(mirror["prefix"])}
        yield from compare_items(mirror["client"], mirror["items"], expected)
    for sample in history.events["mirror_sample"]:
        if sample["missing_keys"] and has_one_epoch(sample):
            yield f"{describe_event(sample)} never received {sample['missing_keys'][:3]}"


def check_archive_export(history: History) -> Violations:
    items = get_default_scope(history.final_items)
    expected = {(key, version[1]) for key, versions in items.items() for version in versions}
    for export in history.events["export"]:
        actual = {tuple(row) for row in export["rows"]}
        if export["error"] or actual != expected:
            yield (
                export["error"]
                or f"the export lacks {list(expected - actual)[:3]} and adds {list(actual - expected)[:3]}"
            )
