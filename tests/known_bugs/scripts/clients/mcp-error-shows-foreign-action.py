"""MCP answers an invalid `submit_action` with the committed status of another device's action that has the same id."""

from common import IS_CONTROL, require, run_test


def test(cluster):
    phone, laptop = cluster.join_device("phone"), cluster.join_device("laptop")
    status = phone.submit_action({"request_id": "other" if IS_CONTROL else "booking-1", "kind": "book_flight"})
    require(status["state"] == "committed", f"the phone's action returned {status}")
    model = laptop.start_mcp()
    model.call_tool("sync")
    writes = [{"key": "trip/17", "value": "planned"}, {"key": "trip/17", "value": "booked"}]
    result = model.call_tool("submit_action", request_id="booking-1", kind="book_flight", writes=writes)
    require("error" in result, f"the invalid action returned {result}")
    if '"committed"' in result["error"]:
        return (
            "expected only the validation error, since this device has no action booking-1; got "
            f"{result['error'][:260]!r}"
        )


run_test(test)
