"""`Device.call` reaches every operation of the table."""

from pathlib import Path

import pytest

import homestate


def test_shares_are_transferred_revoked_and_written_off(laptop: homestate.Device, phone: homestate.Device) -> None:
    laptop_id, phone_id = laptop.get_status().device, phone.get_status().device
    laptop.set_budget("weekly", limit=10_000, currency="EUR", period="week", escrow=1_000)
    laptop.split_budget("weekly", {laptop_id: 1_000, phone_id: 0})
    for device in (laptop, phone, laptop):
        device.sync()
    assert {device["name"] for device in laptop.call("device/list")["devices"]} == {"laptop", "phone"}

    transfer = {"name": "weekly", "device": phone_id, "amount": 300, "transfer_id": "once"}
    assert [laptop.call("budget/transfer", transfer)["local_share"] for _ in range(2)] == [700, 700]
    with pytest.raises(homestate.PermissionDeniedError):
        phone.call("budget/write-off", {"name": "weekly", "device": laptop_id})
    laptop.sync()
    assert laptop.call("budget/write-off", {"name": "weekly", "device": phone_id})["spent"] == 300
    laptop.call("budget/revoke", {"name": "weekly", "device": laptop_id})
    assert laptop.get_budget("weekly").local_share == 0


def test_errors_have_their_types(laptop: homestate.Device, phone: homestate.Device) -> None:
    with pytest.raises(homestate.NotFoundError, match="budget/transfer"):
        laptop.call("budget/give")
    with pytest.raises(homestate.InvalidInputError, match="kye"):
        laptop.call("get", {"kye": "seat"})
    phone.put("seat", "aisle")
    phone.sync()
    laptop.call("sync")
    with pytest.raises(homestate.ConflictError):
        laptop.call("put", {"key": "seat", "value": "window"})
    laptop.call("put", {"key": "seat", "value": "window", "overwrite": True})
    assert laptop.get("seat").text == "window"


def test_a_read_through_call_protects_the_next_put(laptop: homestate.Device, phone: homestate.Device) -> None:
    for operation, parameters in (("get", {"key": "get"}), ("list", {"prefix": "list"})):
        laptop.call(operation, parameters)
        phone.put(operation, "unseen")
        phone.sync()
        laptop.sync()
        laptop.put(operation, "edited")
        assert laptop.get(operation).conflict


def test_a_handler_can_call_an_operation(laptop: homestate.Device) -> None:
    laptop.set_effect_handler(lambda _: laptop.call("list", {"prefix": "rule/"})["items"])
    status = laptop.submit_action(homestate.Action("nested", "call", executor=homestate.Executor.DEVICE))
    assert (status.outcome, status.result_json) == (homestate.Outcome.SUCCEEDED, "[]")


def test_an_empty_directory_is_refused() -> None:
    with pytest.raises(homestate.InvalidInputError, match="empty"):
        homestate.Device("")
    assert not Path("store.lock").exists()


@pytest.mark.parametrize("uses_plan", [False, True])
def test_a_list_in_place_of_reads_covers_its_prefix(laptop: homestate.Device, uses_plan: bool) -> None:
    laptop.put("rule/seat", "aisle")
    rules = laptop.list("rule/")
    laptop.put("rule/no-red-eye", "yes")
    action = homestate.Action("trip", "book", reads=rules)
    status = (laptop.begin_plan() if uses_plan else laptop).submit_action(action)
    assert status.changed_keys == ["rule/no-red-eye"]
    assert homestate.Action("hotel", "book", depends_on="trip").depends_on == ["trip"]


def test_an_iterator_of_reads_is_declared_at_each_use(laptop: homestate.Device) -> None:
    action = homestate.Action("trip", "book", reads=iter([laptop.get("rule/seat")]))  # type: ignore[arg-type]
    laptop.explain_action(action)
    laptop.put("rule/seat", "aisle")
    assert laptop.submit_action(action).changed_keys == ["rule/seat"]
