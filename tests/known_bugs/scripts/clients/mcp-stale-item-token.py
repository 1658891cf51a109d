"""After a `recall` of a prefix shows that a key was deleted, `remember` of that key conflicts with the delete."""

from common import IS_CONTROL, get_values, require, run_test

KEY = "shopping/milk"


def test(cluster):
    phone, laptop = cluster.join_device("phone"), cluster.join_device("laptop")
    phone.run("put", KEY, "1 litre")
    phone.run("sync")
    model = laptop.start_mcp()
    model.call_tool("sync")
    if not IS_CONTROL:
        require(len(model.call_tool("recall", prefix="shopping/")["items"]) == 1, "the first recall lacks the item")

    phone.run("delete", KEY)
    phone.run("sync")
    model.call_tool("sync")
    require(model.call_tool("recall", prefix="shopping/")["items"] == [], "the second recall does not show the delete")
    written = model.call_tool("remember", key=KEY, value="2 litres")
    require("version" in written, f"remember returned {written}")

    model.call_tool("recall", prefix="shopping/")
    status = model.call_tool("submit_action", request_id="order-1", kind="order_groceries")
    model.call_tool("sync")
    phone.run("sync")
    values = get_values(phone.run("get", KEY))
    if values != ["2 litres"] or status["state"] != "committed":
        return (
            f"expected ['2 litres'] and a committed action, because no write was concurrent; "
            f"got {values} and {status['state']} ({status.get('reason')})"
        )


run_test(test)
