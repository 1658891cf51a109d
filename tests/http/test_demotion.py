"""The role with which the gate checks a signed-in member's held action."""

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
