# Known issue, rank 2: An offline store cancels a held action that its copy has already run, which it cannot know.
"""An offline cancellation must not answer `refused` for a held action that a copy of the store has run."""

import copy
import shutil

from common import IS_CONTROL, check_equal, run_test


def test(cluster):
    (original,) = cluster.join_devices("laptop")
    action = {"request_id": "a", "kind": "pay"}
    check_equal(original.submit_action(action, offline=True)["state"], "held", "state")
    sender = copy.copy(original)
    if not IS_CONTROL:
        sender.directory = shutil.copytree(original.directory, cluster.root / "copy")
    check_equal(sender.submit_action(action)["state"], "committed", "state after the sync")
    cluster.stop()
    _, status = original.run_with_exit_code("action", "cancel", "a", exit_codes=(0, 1, 3, 4))
    state = original.get_action("a")["state"]
    return state != "refused", f"expected held or committed, got {state} after the answer {status}"


run_test(test)
