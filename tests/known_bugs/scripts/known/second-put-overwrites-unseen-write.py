"""A named caller's put must keep a write that it has not read: after its own put, and after a daemon restart."""

from common import IS_CONTROL, run_test

CALLER = {"Homestate-Caller": "planner"}


def test(cluster):
    laptop, phone = cluster.join_devices("laptop", "phone")

    def overwrite_on_phone(key):
        phone.sync()
        phone.run("put", key, "phone")
        phone.sync()

    with laptop.serve() as call:
        call("put", CALLER, key="a", value="first")
        call("put", key="b", value="first")
        call("sync")
        call("get", CALLER, key="b")
        if IS_CONTROL:
            call("get", CALLER, key="a")
        overwrite_on_phone("a")
        overwrite_on_phone("b")
        call("sync")
        call("put", CALLER, key="a", value="laptop")
        if IS_CONTROL:
            call("put", CALLER, key="b", value="laptop")
    if not IS_CONTROL:
        with laptop.serve() as call:
            call("put", CALLER, key="b", value="laptop")
    values = [laptop.get_values(key) for key in "ab"]
    return all("phone" in versions for versions in values), f"expected the phone's write in both items, got {values}"


run_test(test)
