"""The first page of a repeated `recall` renews the whole read, so an action commits on a rule that the model never
saw."""

from common import IS_CONTROL, require, run_test

RULE_KEY = "rule/travel/red-eye"


def test(cluster):
    phone, laptop = cluster.join_device("phone"), cluster.join_device("laptop")
    phone.import_items([(f"rule/travel/hotel/{index:03}", "a quiet room, breakfast included") for index in range(300)])
    phone.run("put", RULE_KEY, "allowed")
    phone.run("sync")
    effect_log = cluster.root / "effects.log"
    model = laptop.start_mcp("--exec", f"cat >> {effect_log}")
    model.call_tool("sync")

    pages = [model.call_tool("recall", prefix="rule/travel/")]
    while "next_page" in pages[-1]:
        pages.append(model.call_tool("recall", prefix="rule/travel/", page=pages[-1]["next_page"]))
    require(
        len(pages) > 1 and pages[-1]["items"][-1]["versions"][0]["value"] == "allowed",
        "the rule is not on the last page",
    )

    phone.run("put", RULE_KEY, "never")
    phone.run("sync")
    booking = {"kind": "book_flight", "payload": {"flight": "red-eye"}}
    first = model.call_tool("submit_action", request_id="trip-1", **booking)
    require(first.get("reason") == "stale_read", f"the first submission returned {first}")
    model.call_tool("sync")

    if not IS_CONTROL:
        page = model.call_tool("recall", prefix="rule/travel/")
        require("next_page" in page and all(item["key"] != RULE_KEY for item in page["items"]), "page 1 has the rule")
    second = model.call_tool("submit_action", request_id="trip-2", **booking)
    if second.get("state") == "committed" or effect_log.exists():
        return (
            f"expected trip-2 not to commit, because the model last saw {RULE_KEY} = 'allowed' and it is 'never'; "
            f"got state {second['state']}, outcome {second.get('outcome')}"
        )


run_test(test)
