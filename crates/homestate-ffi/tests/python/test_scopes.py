"""Scopes and private actions."""

import pytest

import homestate
from homestate import Action, ActionState, Effect, Executor


def test_only_the_audience_sees_a_private_scope(laptop: homestate.Device, phone: homestate.Device) -> None:
    assert laptop.create_scope("gifts", ["owner"]).is_private
    gifts = laptop.open_scope("gifts")
    changes = gifts.watch("idea/", timeout_s=0)
    with gifts.begin_transaction() as transaction:
        transaction.put("idea/b", "hat")
        transaction.put("idea/a", "scarf")
    assert [(item.key, item.text) for item in gifts.list("idea/")] == [("idea/a", "scarf"), ("idea/b", "hat")]
    assert [item.key for item in changes] == ["idea/b", "idea/a"]
    assert not laptop.list().items

    effects: list[Effect] = []
    laptop.set_effect_handler(effects.append)
    plan = laptop.begin_plan()
    plan.list("idea/", scope="gifts")
    order = Action("order", "buy", scope="gifts", executor=Executor.DEVICE, payload=[7], writes={"idea/b": None})
    status = plan.submit_action(order)
    assert (status.state, status.scope) == (ActionState.COMMITTED, "gifts")
    assert [(effect.request_id, effect.payload) for effect in effects] == [("order", [7])]
    assert not gifts.get("idea/b")

    phone.sync()
    assert [(scope.name, scope.readable) for scope in phone.list_scopes()] == [("gifts", False)]
    assert not phone.list_actions()
    with pytest.raises(homestate.PermissionDeniedError):
        phone.open_scope("gifts")


def test_erasure_removes_a_prefix_and_a_scope(laptop: homestate.Device) -> None:
    laptop.create_scope("gifts")
    for key in ["note/a", "notes"]:
        laptop.put(key, "value")
    laptop.erase("note/")
    laptop.delete_scope("gifts")
    laptop.wait_for_erasure()
    assert ([item.key for item in laptop.list("").items], laptop.list_scopes()) == (["notes"], [])
    with pytest.raises(Exception, match="last owner"):
        laptop.remove_member("owner")


def test_a_list_is_watched_only_in_its_scope(laptop: homestate.Device) -> None:
    laptop.create_scope("gifts", ["owner"])
    gifts = laptop.open_scope("gifts")
    items = gifts.list("idea/")
    gifts.put("idea/kim", "a kite")
    assert next(gifts.watch(items)).text == "a kite"
    with pytest.raises(homestate.InvalidInputError, match="another scope"):
        next(laptop.watch(items.token))
    with pytest.raises(homestate.InvalidInputError, match="another scope"):
        next(gifts.watch(laptop.list("idea/"), timeout_s=0))
