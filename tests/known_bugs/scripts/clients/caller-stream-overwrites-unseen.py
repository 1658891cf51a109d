"""The daemon counts an event as read by a named caller when it queues it, so the caller's put overwrites an unseen
write."""

import time

from common import IS_CONTROL, get_values, iterate_events, require, run_test, wait_until

KEY, CALLER = "shopping/list", "assistant"


def test(cluster):
    phone, hub = cluster.join_device("phone"), cluster.join_device("hub")
    phone.run("put", KEY, "milk")
    phone.run("sync")
    api = hub.start_daemon()
    api.call("sync")

    # A single-threaded assistant follows the changes, and sends its name with every request.
    events = iterate_events(api.open_stream("changes/stream", {} if IS_CONTROL else {"Homestate-Caller": CALLER}))
    require(next(events)[0] == "checkpoint", "the stream did not start")
    require(get_values(api.call("get", CALLER, key=KEY)) == ["milk"], "the hub lacks the item")

    # While it plans, and reads no event, the phone's write arrives.
    phone.run("put", KEY, "milk, insulin", "--replaces", phone.run("get", KEY)["token"])
    phone.run("sync")
    wait_until(lambda: get_values(api.call("get", key=KEY)) == ["milk, insulin"], 20, "the phone's write on the hub")
    time.sleep(0.5)
    api.call("put", CALLER, key=KEY, value="milk, bread")

    api.call("sync")
    phone.run("sync")
    values = get_values(phone.run("get", KEY))
    if values != ["milk, bread", "milk, insulin"]:
        return f"expected the conflict ['milk, bread', 'milk, insulin'] on the phone; got {values}"


run_test(test)
