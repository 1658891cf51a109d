"""An action that already waits for a device ignores a `fresh_from` member that the policy has gained since.

Kim's offline phone has a new rule under the action's read. In the control the policy changes before the submission.
"""

from common import IS_CONTROL, require, run_scenario


def run(cluster):
    cluster.start_nodes()
    cluster.create_household()
    laptop, watch = cluster.join_device("laptop"), cluster.join_device("watch")
    phone = cluster.join_device("phone", member="kim", role="member")
    phone.run_command("put", "rule/travel/red-eye", "never")
    final_policy = {"kinds": {"book_flight": {"fresh_from": ["gisela", "kim"]}}}
    laptop.set_policy(final_policy if IS_CONTROL else {"kinds": {"book_flight": {"fresh_from": ["gisela"]}}})
    action = {
        "request_id": "trip-1",
        "kind": "book_flight",
        "reads": [laptop.run_command("list", "rule/travel/")["token"]],
    }
    require(laptop.submit_action(action)["reason"] == "fresh_from", "the action is not held for fresh_from")
    laptop.set_policy(final_policy)
    watch.run_command("sync")
    state = cluster.call_service("action/status", request_id="trip-1")["state"]
    return state != "committed", "held until Kim's phone has synchronized", state


run_scenario(run)
