"""Through a daemon, some effects of a backlog end as `not_run`, although their handler is connected and takes 2 ms."""

import collections

from common import IS_CONTROL, require, run_test

ACTION_COUNT, ROUND_COUNT = 150, 10


def test(cluster):
    hub = cluster.join_device("hub")
    for round_index in range(ROUND_COUNT):
        api, prefix = hub.start_daemon(), f"message-{round_index}-"
        for index in range(ACTION_COUNT):
            status = api.call(
                "action/submit", action={"request_id": f"{prefix}{index}", "kind": "send", "executor": "device"}
            )
            require(status["reason"] == "no_handler", f"the submission returned {status}")
        if IS_CONTROL:
            hub.daemon.terminate()
            hub.daemon.wait(30)
        effect_log = cluster.root / f"effects-{round_index}.log"
        for _ in range(2):
            hub.run("sync", "--exec", f"cat >> {effect_log}")
        hub.daemon.terminate()
        hub.daemon.wait(30)
        actions = [action for action in hub.run("action", "list")["actions"] if action["request_id"].startswith(prefix)]
        outcomes = collections.Counter(action.get("outcome") or action["state"] for action in actions)
        if outcomes != {"succeeded": ACTION_COUNT}:
            run_count = len(effect_log.read_text().splitlines())
            return (
                f"expected {ACTION_COUNT} handler runs, all succeeded; "
                f"got {run_count} runs and {dict(outcomes)} in round {round_index + 1}"
            )


run_test(test)
