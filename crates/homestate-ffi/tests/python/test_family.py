"""Approvals, groups and sequences."""

from datetime import datetime, timezone

import pytest

import homestate
from homestate import Action, ActionState, Effect, EffectFailed, Executor, Outcome


def test_owner_approves_the_content_that_it_has_listed(laptop: homestate.Device, phone: homestate.Device) -> None:
    laptop.set_policy({"kinds": {"order": {"approval": {"roles": ["owner"]}}}})
    for request_id in ("first", "second"):
        assert phone.submit_action(Action(request_id, "order", payload={"item": 7})).reason == "needs_approval"
    with pytest.raises(homestate.PermissionDeniedError):
        phone.approve_action("first")
    first, _ = laptop.list_approvals()
    assert (first.member, first.payload_json, first.is_approver) == ("member", '{"item": 7}', True)
    assert laptop.approve_action(first).state == ActionState.COMMITTED
    assert laptop.deny_action("second").reason == "denied"
    audit = laptop.audit_action("first")
    assert audit.approved_by is not None
    assert (audit.status.member, audit.payload_json) == ("member", '{"item": 7}')
    assert [status.request_id for status in laptop.iterate_actions(reason="denied")] == ["second"]


def test_failed_effect_ends_its_group_and_its_dependent(laptop: homestate.Device) -> None:
    def run_effect(effect: Effect) -> None:
        if effect.request_id == "hotel":
            raise EffectFailed("the card was declined")

    laptop.set_effect_handler(run_effect)
    actions = [
        Action(part, "book", executor=Executor.DEVICE, writes_on_success={f"trip/{part}": "booked"})
        for part in ("flight", "hotel", "taxi")
    ]
    status = laptop.submit_group("trip", actions)
    assert [action.outcome for action in status.actions] == [Outcome.SUCCEEDED, Outcome.FAILED, Outcome.NOT_RUN]
    assert [item.key for item in laptop.list("trip/")] == ["trip/flight"]
    assert laptop.submit_action(Action("dinner", "book", depends_on=["hotel"])).reason == "dependency_failed"


def test_call_can_neither_answer_an_approval_nor_drop_its_rule(laptop: homestate.Device) -> None:
    laptop.set_policy({"kinds": {"order": {"approval": {}}}})
    assert laptop.submit_action(Action("first", "order")).reason == "needs_approval"
    for operation in ("action/approve", "action/deny"):
        with pytest.raises(homestate.PermissionDeniedError):
            laptop.call(operation, {"request_id": "first"})
    with pytest.raises(homestate.PermissionDeniedError):
        laptop.call("policy/set", {"policy": {"kinds": {"order": {}}}})
    assert laptop.approve_action("first").state == ActionState.COMMITTED


def test_set_budget_sets_keeps_and_removes_the_parent_and_the_member(laptop: homestate.Device) -> None:
    def set_allowance(parent: str | None, member: str | None) -> tuple[str | None, str | None]:
        laptop.set_budget("pocket", limit=100, currency="EUR", period="day", parent=parent, member=member)
        budget = laptop.get_budget("pocket")
        return budget.parent, budget.member

    laptop.set_budget("weekly", limit=1000, currency="EUR", period="week")
    assert set_allowance("weekly", "cloud") == ("weekly", "cloud")
    assert set_allowance(None, None) == ("weekly", "cloud")
    assert set_allowance("", "") == (None, None)


def test_not_before_needs_a_time_zone_and_holds_the_action(laptop: homestate.Device) -> None:
    with pytest.raises(homestate.InvalidInputError, match="offset"):
        laptop.submit_action(Action("taxi", "book", not_before="2100-01-01T08:00:00"))
    status = laptop.submit_action(Action("taxi", "book", not_before=datetime(2100, 1, 1, tzinfo=timezone.utc)))
    assert (status.reason, status.detail) == ("scheduled", "the action is checked at 2100-01-01T00:00:00Z")
