import socket
from pathlib import Path

import pytest

import homestate
from homestate import Action, ActionState, Executor, Outcome, Spend


def test_conflict_has_no_single_value_until_it_is_resolved(laptop: homestate.Device, phone: homestate.Device) -> None:
    assert not laptop.get("seat") and laptop.get("seat").value is None
    laptop.put("seat", "aisle")
    phone.put("seat", b"\xffwindow")
    assert phone.sync().sent_writes == 1
    laptop.sync()
    (item,) = laptop.list_conflicts()
    assert {version.value for version in item.versions} == {b"aisle", b"\xffwindow"}
    with pytest.raises(homestate.ConflictError):
        _ = item.value
    laptop.put("seat", "middle", replaces=item)
    assert laptop.get("seat").text == "middle"


def test_transaction_saves_all_writes_or_none(laptop: homestate.Device) -> None:
    with pytest.raises(ZeroDivisionError), laptop.begin_transaction() as transaction:
        transaction.put("a/0", "discarded")
        raise ZeroDivisionError
    with pytest.raises(ValueError, match="1048576"), laptop.begin_transaction() as transaction:
        transaction.put("a/0", "discarded")
        transaction.put("a/large", bytes((1 << 20) + 1))
    with laptop.begin_transaction() as transaction:
        transaction.put("a/2", "two")
        transaction.put("a/1", "one")
    assert [item.text for item in laptop.list("a/")] == ["one", "two"]


def test_iterators_return_every_page(
    laptop: homestate.Device, phone: homestate.Device, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("homestate._device._PAGE_ITEMS", 2)
    monkeypatch.setattr("homestate._device._PAGE_ACTIONS", 2)
    keys = [f"note/{index}" for index in range(5)]
    for key in keys:
        laptop.put(key, "laptop")
        phone.put(key, "phone")
        laptop.submit_action(Action(key, "remind"), offline=True)
    laptop.put("other", "outside the prefix")
    phone.sync()
    laptop.sync()
    assert [item.key for item in laptop.iterate_items("note/")] == keys
    assert [item.key for item in laptop.iterate_conflicts()] == keys
    assert [status.request_id for status in laptop.iterate_actions()] == keys[::-1]
    with pytest.raises(homestate.InvalidInputError):
        next(laptop.iterate_items("\n"))


def test_watch_resumes_after_a_saved_token(laptop: homestate.Device) -> None:
    token = laptop.list("rule/").token
    laptop.put("rule/seat", "aisle")
    assert [item.key for item in laptop.watch(token, timeout_s=0)] == ["rule/seat"]


def test_watch_yields_pushed_writes_and_deletes(laptop: homestate.Device, phone: homestate.Device) -> None:
    laptop.set_background_sync(True)
    changes = laptop.watch("rule/", timeout_s=120)
    phone.put("other", "ignored")
    phone.put("rule/seat", "aisle")
    phone.sync()
    assert next(changes).text == "aisle"
    phone.delete("rule/seat")
    phone.sync()
    deleted = next(changes)
    assert deleted.key == "rule/seat" and not deleted


def test_a_device_in_the_background_gets_pushed_writes(laptop: homestate.Device, phone: homestate.Device) -> None:
    laptop.set_application_state(homestate.ApplicationState.BACKGROUND)
    laptop.set_background_sync(True)
    laptop.sync()
    changes = laptop.watch("rule/", timeout_s=120)
    phone.put("rule/seat", "aisle")
    phone.sync()
    assert next(changes).text == "aisle"


def test_errors_have_types_and_name_the_cause(laptop: homestate.Device, phone: homestate.Device) -> None:
    with pytest.raises(homestate.LockedError):
        homestate.Device("laptop")
    with pytest.raises(homestate.NotFoundError, match="join"):
        homestate.Device("absent")
    with pytest.raises(PermissionError, match="owner"):
        phone.set_policy({})
    with pytest.raises(TypeError):
        laptop.put("key", None)
    laptop.put("key", "kept")
    laptop.close()
    with pytest.raises(homestate.InvalidInputError, match="closed"):
        laptop.get("key")
    with homestate.Device("laptop") as reopened:
        assert reopened.get("key").text == "kept"


@pytest.mark.parametrize(
    ("error", "outcome", "spent"),
    [
        (None, Outcome.SUCCEEDED, 700),
        (homestate.EffectFailed("sold out"), Outcome.FAILED, 0),
        (OSError(), Outcome.UNKNOWN, 700),
    ],
)
def test_handler_runs_once_and_sets_the_outcome(
    laptop: homestate.Device, error: Exception | None, outcome: Outcome, spent: int
) -> None:
    payloads = []

    def run_effect(effect: homestate.Effect) -> None:
        payloads.append(effect.payload)
        if error:
            raise error

    laptop.set_budget("weekly", limit=1000, currency="EUR", period="week")
    laptop.set_effect_handler(run_effect)
    action = Action("1", "buy", spend=Spend("weekly", 700), executor=Executor.DEVICE, payload={"item": 4})
    assert laptop.explain_action(action).state is ActionState.HELD
    assert [laptop.submit_action(action).outcome for _ in range(2)] == [outcome, outcome]
    laptop.sync()
    assert (payloads, laptop.get_budget("weekly").spent) == ([{"item": 4}], spent)


def test_timed_sync_reports_what_remains_and_why(laptop: homestate.Device) -> None:
    addresses = laptop.list_cloud_addresses()
    laptop.put("seat", "aisle")
    with socket.create_server(("127.0.0.1", 0)) as silent:
        laptop.set_cloud_addresses([f"127.0.0.1:{silent.getsockname()[1]}"])
        outcome = laptop.sync_for(0.2)
    assert (outcome.complete, outcome.unsynced_writes, outcome.unreceived_writes) == (False, 1, None)
    assert "no answer" in (laptop.get_status().last_error or "")
    laptop.set_cloud_addresses(addresses)
    assert laptop.sync_for(60).complete and laptop.get_status().last_error is None


def test_put_supersedes_only_what_this_object_read(laptop: homestate.Device, phone: homestate.Device) -> None:
    assert not laptop.get("seat") and not laptop.list("meal/")
    for key in ("seat", "meal/friday"):
        phone.put(key, "unseen")
    phone.sync()
    laptop.sync()
    for key in ("seat", "meal/friday"):
        laptop.put(key, "planned")
        assert {version.value for version in laptop.get(key).versions} == {b"unseen", b"planned"}


def test_wait_that_times_out_advances_its_token(laptop: homestate.Device) -> None:
    token = laptop._device.get_change_token("quiet/")
    laptop.put("other", "value")
    assert laptop._device.wait_for_changes(token, 1).token == laptop._device.get_change_token("quiet/") != token


def test_an_iterator_reads_only_the_items_that_it_yields(laptop: homestate.Device, phone: homestate.Device) -> None:
    keys = ["seat/a", "seat/b"]
    for key in keys:
        assert not laptop.get(key)
        phone.put(key, "phone")
    phone.sync()
    laptop.sync()
    assert next(laptop.iterate_items("seat/")).key == "seat/a"
    for key in keys:
        laptop.put(key, "laptop")
    assert [item.conflict for item in laptop.iterate_items("seat/")] == [False, True]
    phone.put("seat/c", "phone")
    phone.sync()
    laptop.sync()
    laptop.put("seat/c", "laptop")
    assert laptop.get("seat/c").conflict


def test_sync_and_status_report_a_lost_write(laptop: homestate.Device) -> None:
    laptop.put("limit", "max=1000")
    laptop.close()
    path = Path("laptop/store.sqlite")
    path.write_bytes(path.read_bytes().replace(b"max=1000", b"########"))
    with homestate.Device("laptop") as device:
        lost = device.sync().lost
        assert lost is not None and (lost.write_count, lost.keys) == (1, ["limit"])
        assert device.sync_for(60).report.lost is None
        assert device.get_status().lost_writes == 1
