"""A waiting repair has downloaded an erasure. Values that were unsent at the rebuild must leave its files too.

With `--control` the laptop has their confirmation before the damage.
"""

from common import (
    IS_CONTROL,
    check_equal,
    list_files_with,
    run_test,
    start_waiting_repair,
    sync_all,
    sync_peer,
    try_run,
)


def test(cluster):
    laptop, phone, hub = cluster.join_devices("laptop", "phone", "hub")
    laptop.run("put", "health/own", "secret-own")
    hub.run("put", "health/relayed", "secret-relayed")
    sync_peer(laptop, hub)
    if IS_CONTROL:
        sync_all(laptop, hub)
    start_waiting_repair(laptop, phone)
    sync_all(hub)
    check_equal(hub.get_values("health/own"), ["secret-own"], "the laptop's put at the cloud")
    hub.run("erase", "health/", "--wait")
    for _ in range(3):
        try_run(laptop, "sync", "--timeout", 5)
    check_equal(hub.get_values("health/own"), [], "the erased item")
    files = {value: list_files_with(laptop.directory, value) for value in ("secret-own", "secret-relayed")}
    return not any(files.values()), f"files with erased values: {files}"


run_test(test)
