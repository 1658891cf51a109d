"""For each check of P1 to P6, an edit of a passing record that breaks the promise."""

from ..checks.history import History
from ..scenario import CLOUD
from .editing import (
    Mutation,
    append_event,
    build_error,
    delete_final_keys,
    get_cloud_items,
    list_decisions,
    list_nonempty_reads,
    list_statuses,
    list_submissions,
    repeat_reads_later,
    update_all,
)


def revive_deleted_keys(history: History) -> None:
    for write in history.list_writes("once/"):
        if write["value"] is None:
            get_cloud_items(history)[write["keys"][0]] = write["observed"]


def drop_concurrent_delete(history: History) -> None:
    """A put that had not read the delete replaces it, instead of conflicting with it."""
    delete = next(write for write in history.list_writes("once/") if write["value"] is None and write["version"])
    get_cloud_items(history)[delete["keys"][0]] = [["0:1", "concurrent:1"]]


def lose_writes_by_damage_silently(history: History) -> None:
    append_event(history, "loss_window", replica="device0", fault="damage_store", start=0, end=1e9)
    history.events["sync"] = []
    history.events["read"] = [read for read in history.events["read"] if not read["key"].startswith("once/")]
    delete_final_keys(history, "once/")


def corrupt_value(history: History) -> None:
    read = list_nonempty_reads(history, "once/")[0]
    read["items"][read["key"]][0][1] = "CORRUPT:0"


def store_write_twice(history: History) -> None:
    read = list_nonempty_reads(history, "once/")[0]
    read["items"][read["key"]].append(["0:1", *read["items"][read["key"]][0][1:]])


def hide_chain(history: History, parts: str) -> None:
    for part in parts:
        del list_nonempty_reads(history, "chain/")[-1]["items"][f"chain/{part}/cloud.0"]


def hide_dependency(history: History) -> None:
    for read in history.list_reads("chain/"):
        read["items"] = {key: versions for key, versions in read["items"].items() if not key.endswith("cloud.0")}


def hide_own_writes(history: History) -> None:
    for read in list_nonempty_reads(history, "once/"):
        read["items"][read["key"]] = []


def commit_on_stale_rules(history: History) -> None:
    update_all(list_submissions(history, "rule"), view={})


def refuse_commits(history: History, purpose: str) -> None:
    update_all(list_statuses(history, purpose), state="refused")


def ignore_cancellation(history: History) -> None:
    update_all(list_decisions(history, "counter"), operation="action/cancel")


def commit_on_conflict(history: History) -> None:
    submission = list_submissions(history, "note")[0]
    submission["observed"], submission["action"]["accept_conflicts"] = [["0:1", "a:1"], ["1:1", "b:1"]], False


def commit_offline(history: History) -> None:
    update_all([*list_submissions(history, "counter"), *list_decisions(history, "counter")], isolation_id="offline")


def commit_after_expiry(history: History) -> None:
    for _, submission, status in history.iterate_commits("uncontended"):
        submission["action"]["expires_in_s"] = 1
        status["decided_at_ms"] += 9000


def spend_beyond_share(history: History) -> None:
    isolation = history.events["isolation"][0]
    update_all(
        [*list_submissions(history, "buy"), *list_decisions(history, "buy")], isolation_id=isolation["isolation_id"]
    )


def refuse_without_cause(history: History) -> None:
    update_all(
        (event["status"] for event in list_decisions(history, "uncontended")), state="refused", reason="stale_read"
    )


def overspend_limit(history: History) -> None:
    list_statuses(history, "buy")[0]["charged"] = max(event["limit"] for event in history.events["limit"]) + 1


MUTATIONS: dict[str, Mutation] = {
    "durability.puts_survive": lambda history: delete_final_keys(history, "once/"),
    "durability.deletes_survive": drop_concurrent_delete,
    "durability.last_writes_survive": lambda history: delete_final_keys(history, "chain/a/cloud.0"),
    "durability.bulk_writes_survive": lambda history: delete_final_keys(history, "bulk/"),
    "durability.superseded_writes_are_gone": revive_deleted_keys,
    "durability.damage_is_reported": lose_writes_by_damage_silently,
    "durability.values_were_written": corrupt_value,
    "durability.writes_are_stored_once": store_write_twice,
    "convergence.items_converge": lambda history: history.finals["device2"]["items"].popitem(),
    "convergence.decisions_converge": lambda history: list_statuses(history)[0].update(charged=77),
    "convergence.budgets_converge": lambda history: history.finals["device2"]["budgets"]["tight"].update(spent=1),
    "convergence.conflicts_are_flagged": lambda history: history.owner_final["status"].update(conflict_count=999),
    "convergence.change_feed": lambda history: history.events["mirror"][0]["items"].popitem(),
    "convergence.archive_export": lambda history: history.events["export"][0]["rows"].pop(),
    "causality.dependencies_are_shown": hide_dependency,
    "causality.transactions_are_whole": lambda history: hide_chain(history, "b"),
    "causality.reads_are_current": lambda history: hide_chain(history, "ab"),
    "causality.shown_values_stay": hide_own_writes,
    "causality.superseded_values_stay_hidden": lambda history: repeat_reads_later(
        history, list_nonempty_reads(history, "register/hot/0")
    ),
    "gate.counters": lambda history: update_all(list_submissions(history, "counter")[:2], key="counter/0", count=0),
    "gate.commits_saw_confirmed_rules": commit_on_stale_rules,
    "gate.commits_saw_fresh_rules": commit_on_stale_rules,
    "gate.late_writes_contest": commit_on_stale_rules,
    "gate.contested_flags_have_causes": lambda history: list_statuses(history, "uncontended")[0].update(
        contested=True, contested_cause="unverifiable"
    ),
    "gate.idempotency_keys": lambda history: update_all(
        (submission["action"] for submission in list_submissions(history, "idempotent")), idempotency_key="same"
    ),
    "gate.decisions_are_final": lambda history: refuse_commits(history, "uncontended"),
    "gate.cancellations_are_answered": ignore_cancellation,
    "effects.effects_run_once": lambda history: history.events["effect"].append(history.events["effect"][0]),
    "effects.effects_follow_commits": lambda history: refuse_commits(history, "counter"),
    "effects.effect_contents": lambda history: history.events["effect"][0].update(payload_id="CORRUPT:0"),
    "effects.outcomes": lambda history: update_all(list_statuses(history, "counter"), outcome="not_run"),
    "effects.effects_end": lambda history: update_all(list_statuses(history, "uncontended"), outcome=None),
    "effects.reports": lambda history: update_all(history.events["contradiction"], is_acknowledged=True),
    "effects.charges": lambda history: list_statuses(history, "counter")[0].update(charged=77),
    "effects.paused_outbox": lambda history: history.events["setting"][0].update(end=1e9),
    "escrow.isolated_spending": spend_beyond_share,
    "escrow.budget_invariants": lambda history: history.events["budget"][0]["budget"].update(local_share=301),
    "escrow.limit": overspend_limit,
    "escrow.ledger": lambda history: history.finals[CLOUD]["budgets"]["large"].update(spent=1),
    "contracts.policy": lambda history: list_statuses(history, "uncontended")[0].update(consistency="local"),
    "contracts.flagged_reads": commit_on_conflict,
    "contracts.removed_devices": lambda history: append_event(history, "removal", replica="device1"),
    "contracts.offline_commits": commit_offline,
    "contracts.expiry": commit_after_expiry,
    "contracts.offline_availability": lambda history: history.events["error"].append(
        build_error(history, status=500, isolation_id="offline")
    ),
    "justification.actions_are_decided": lambda history: list_statuses(history)[0].update(state="held"),
    "justification.refusals_have_causes": refuse_without_cause,
}
