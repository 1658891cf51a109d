"""For each check of a feature or of the cluster, an edit of a passing record that breaks the promise."""

from ..checks.erasure import find_erased_keys
from ..checks.history import History
from ..scenario import CLOUD, PRIVATE_MARKER, PRIVATE_SCOPE, SCOPE_PREFIXES
from .editing import (
    Mutation,
    accept_probes,
    append_event,
    build_error,
    delete_final_keys,
    list_nonempty_reads,
    list_statuses,
    list_submissions,
    repeat_reads_later,
    update_all,
)


def run_effects_early(history: History) -> None:
    for submission in list_submissions(history, "group"):
        update_all(history.effects[submission["action"]["request_id"]] if submission["predecessors"] else [], time=0)


def fail_dependencies(history: History) -> None:
    for submission in list_submissions(history, "sequence"):
        update_all((history.final_actions[name] for name in submission["predecessors"]), state="refused")


def commit_before_schedule(history: History) -> None:
    list_statuses(history, "scheduled")[0]["decided_at_ms"] = (
        list_submissions(history, "scheduled")[0]["not_before_ms"] - 1
    )


def list_private_key_to_outsider(history: History) -> None:
    history.finals["device2"]["items"][f"{SCOPE_PREFIXES[PRIVATE_SCOPE]}0"] = []


def leave_erased_key_in_file(history: History) -> None:
    history.events["device_files"][0]["matches"][min(find_erased_keys(history))] = "store.sqlite"


def drop_feed_events(history: History, event_type: str) -> None:
    page = next(page for page in history.events["feed_page"] if page["events"][0]["type"] == event_type)
    request_id = page["events"][0]["request_id"]
    for page in history.events["feed_page"]:
        page["events"] = [event for event in page["events"] if event["request_id"] != request_id]


def add_wrong_hit(history: History) -> None:
    search = history.events["search"][-1]
    search["hits"] = search["unchanged_items"]


def move_replicas_abroad(history: History) -> None:
    update_all(history.events["replicas"], region="us")


MUTATIONS: dict[str, Mutation] = {
    "approvals.commits_are_approved": lambda history: update_all(history.events["answer"], verdict="deny"),
    "approvals.only_approvers_answer": lambda history: update_all(history.events["answer"], status=200),
    "approvals.approvers_see_the_content": lambda history: history.events["answer"][0]["spend"].update(amount=1),
    "plans.groups_are_atomic": lambda history: list_statuses(history, "group")[0].update(state="refused"),
    "plans.effects_are_ordered": run_effects_early,
    "plans.dependencies_have_succeeded": fail_dependencies,
    "plans.action_writes": lambda history: delete_final_keys(history, "result/"),
    "allowances.allowance_limits": lambda history: list_statuses(history, "treat")[0].update(charged=1501),
    "allowances.allowance_ledgers": lambda history: history.finals[CLOUD]["budgets"]["family"].update(spent=0),
    "schedules.schedules": commit_before_schedule,
    "audit_trail.audit_trails": lambda history: update_all(
        (event["trail"] for event in history.events["audit_trail"]), approved_by=None
    ),
    "privacy.outsiders_get_errors": lambda history: accept_probes(history, "audience"),
    "privacy.scopes_are_separate": list_private_key_to_outsider,
    "privacy.outsiders_files": lambda history: history.events["device_files"][-1]["matches"].update(
        {PRIVATE_MARKER: "store.sqlite"}
    ),
    "privacy.logs_have_no_keys": lambda history: append_event(history, "logged_key", log="node1.log", key="chain/a"),
    "leaves.leaves_converge": lambda history: history.finals["device4"]["items"].popitem(),
    "leaves.leaves_refuse_other_reads": lambda history: accept_probes(history, "subscription"),
    "erasure.erased_values_are_gone": lambda history: repeat_reads_later(
        history, list_nonempty_reads(history, "erase/")
    ),
    "erasure.erased_keys_leave_the_files": leave_erased_key_in_file,
    "erasure.later_puts_survive": lambda history: delete_final_keys(history, "erase/"),
    "event_feed.feed_is_complete": lambda history: drop_feed_events(history, "action.decided"),
    "event_feed.feed_is_truthful": lambda history: list_statuses(history, "counter")[0].update(state="refused"),
    "event_feed.feed_is_ordered": lambda history: history.events["feed_page"].reverse(),
    "event_feed.feed_resets_have_causes": lambda history: history.events["feed_start"][0].update(is_reset=True),
    "sign_in.invalid_tokens_are_refused": lambda history: accept_probes(history, "invalid_token"),
    "sign_in.removed_members_are_refused": lambda history: accept_probes(history, "removed_member"),
    "sign_in.valid_tokens_are_accepted": lambda history: history.events["error"].append(
        build_error(history, status=401, replica=CLOUD, detail="the JWT is refused")
    ),
    "search.search_hits_match": add_wrong_hit,
    "search.search_is_complete": lambda history: update_all(history.events["search"], hits={}),
    "cluster.programs_neither_crash_nor_stall": lambda history: append_event(history, "failure", detail="a panic"),
    "cluster.recorder_has_no_error": lambda history: append_event(history, "recorder_error", detail="a traceback"),
    "cluster.household_is_never_denied": lambda history: history.events["error"].append(
        build_error(history, status=404, replica=CLOUD, detail="not found: the household")
    ),
    "cluster.intact_stores_do_not_fail": lambda history: history.events["error"].append(
        build_error(history, status=500, replica=history.owner_final["replica"], detail="store failure: disk I/O error")
    ),
    "cluster.survivors_recover": lambda history: history.events["outage_step"][0].update(unready_groups=[{"shard": 1}]),
    "cluster.placement": move_replicas_abroad,
    "cluster.external_id": lambda history: history.events["creation"][-1].update(household_id="0-0"),
}
