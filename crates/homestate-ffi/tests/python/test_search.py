from homestate import Action, ActionState, Device


def test_a_plan_declares_its_hits(laptop: Device) -> None:
    laptop.put("memory/1", "allergic to peanuts")
    laptop.put("memory/2", "peanut")
    hits = laptop.search("peanut", limit=1)
    assert ([item.text for item in hits], hits.has_more) == (["peanut"], True)
    plan = laptop.begin_plan()
    assert len(plan.search("allergic", prefix="memory/")) == 1
    laptop.put("memory/1", "allergic to fish")
    status = plan.submit_action(Action("order", "order_dinner"))
    assert (status.state, status.changed_keys) == (ActionState.REFUSED, ["memory/1"])
