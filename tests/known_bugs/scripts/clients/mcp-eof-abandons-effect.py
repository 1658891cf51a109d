"""When its standard input closes, the MCP server exits after 5 s, although a started `submit_action` is not
finished."""

import time

from common import IS_CONTROL, run_test, wait_until


def test(cluster):
    laptop = cluster.join_device("laptop")
    laptop.run("budget", "set", "weekly", "--limit", 100000, "--currency", "EUR", "--period", "week")
    start_marker = cluster.root / "started"
    model = laptop.start_mcp("--exec", f"touch {start_marker}; sleep 8; exit 10")
    action = {"request_id": "trip-1", "kind": "book_flight", "spend": {"budget": "weekly", "amount": 42000}}
    model.send_message({"id": 100, "method": "tools/call", "params": {"name": "submit_action", "arguments": action}})
    wait_until(start_marker.exists, 20, "the start of the handler")
    if IS_CONTROL:
        model.process.stdout.readline()
    model.process.stdin.close()
    exit_code = model.process.wait(90)
    time.sleep(4)
    laptop.run("sync")
    outcome, spent = laptop.get_action("trip-1").get("outcome"), laptop.run("budget", "show", "weekly")["spent"]
    if (outcome, spent) != ("failed", 0):
        return (
            f"expected outcome failed and spent 0 after the handler's exit code 10; "
            f"got outcome {outcome} and spent {spent} (the server exited {exit_code})"
        )


run_test(test)
