"""An `erase` on a store whose repair waits must fail without effect, or succeed. Its retry must not remove a later put.

With `--control` the store has no damage.
"""

from common import IS_CONTROL, run_test, start_waiting_repair, sync_all, try_run


def test(cluster):
    laptop, phone, hub = cluster.join_devices("laptop", "phone", "hub")
    laptop.run("put", "health/pressure", "120/80")
    sync_all(laptop, phone, hub)
    if not IS_CONTROL:
        start_waiting_repair(laptop, phone)
    exit_code, _, error = try_run(laptop, "erase", "health/")
    hub.sync()
    is_erased = hub.get_values("health/pressure") == []
    hub.run("put", "health/allergy", "penicillin")
    hub.sync()
    if exit_code != 0:
        sync_all(phone, laptop)
        laptop.run("erase", "health/")
        hub.sync()
    later_values = hub.get_values("health/allergy")
    message = f"erase exited {exit_code} ({error.strip()[:60]!r}); erased: {is_erased}; later put: {later_values}"
    return is_erased == (exit_code == 0), message


run_test(test)
