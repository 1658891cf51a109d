"""The role of a signed-in member's requests and held actions after a demotion."""

import time

import pytest
from test_sign_in import Household, home

__all__ = ["home"]


def test_a_read_records_a_demotion_and_no_promotion(home: Household) -> None:
    home.join_device(home.gisela, "laptop")
    laptop, owner_token = home.run_command("laptop", "status")["device"], home.sign_token(member="jonas")
    assert home.submit_action(owner_token, "door", "unlock", fresh_from=[laptop])["state"] == "held"
    for token in (home.jonas, owner_token):
        home.call(token, "get", key="seat")
    home.run_command("laptop", "sync")
    status = home.call(home.jonas, "action/status", request_id="door")
    assert (status["state"], status["reason"]) == ("refused", "policy")


@pytest.mark.parametrize("claim", ["iat", "exp"])
@pytest.mark.parametrize(("owner_offset_s", "expected_state"), [(0, "refused"), (20, "refused"), (30, "committed")])
def test_only_a_later_token_undoes_a_demotion(
    home: Household, claim: str, owner_offset_s: int, expected_state: str
) -> None:
    start_s = int(time.time()) + (-100 if claim == "iat" else 900)

    def sign_token(role: str, offset_s: int) -> str:
        return home.sign_token(member="jonas", role=role, **{claim: start_s + offset_s})

    home.join_device(home.gisela, "laptop")
    laptop = home.run_command("laptop", "status")["device"]
    assert home.submit_action(sign_token("owner", 0), "door", "unlock", fresh_from=[laptop])["state"] == "held"
    for offset_s in (10, 25):
        home.call(sign_token("member", offset_s), "get", key="seat")
    owner_token = sign_token("owner", owner_offset_s)
    home.call(owner_token, "put", key="note", value="text")
    home.run_command("laptop", "sync")
    assert home.call(owner_token, "action/status", request_id="door")["state"] == expected_state


def test_an_older_token_has_a_members_rights_after_a_demotion(home: Household) -> None:
    older, demoting, later = (
        home.sign_token(member="jonas", role=role, iat=int(time.time()) - age_s)
        for role, age_s in [("owner", 30), ("member", 20), ("owner", 10)]
    )
    for token in (older, demoting):
        home.call(token, "get", key="seat")
    home.call(older, "erase", 403, prefix="")
    for token, name in [(older, "tablet"), (later, "phone")]:
        home.join_device(token, name)
    devices = home.call(later, "device/list")["devices"]
    assert {device["name"]: device["role"] for device in devices} == {"tablet": "member", "phone": "owner"}


def test_a_demotion_is_recorded_after_a_promotion_without_a_write(home: Household) -> None:
    first, older, demoting, later = (
        home.sign_token(member="jonas", role=role, iat=int(time.time()) - age_s)
        for role, age_s in [("member", 40), ("owner", 30), ("member", 20), ("owner", 10)]
    )
    for token in (first, older, older, demoting):
        home.call(token, "get", key="seat")
    home.call(older, "erase", 403, prefix="")
    for token, name in [(older, "tablet"), (later, "phone")]:
        home.join_device(token, name)
    devices = home.call(later, "device/list")["devices"]
    assert {device["name"]: device["role"] for device in devices} == {"tablet": "member", "phone": "owner"}
