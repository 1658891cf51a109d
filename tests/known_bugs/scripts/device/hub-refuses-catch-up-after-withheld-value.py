"""One withheld 1-byte value makes an offline hub with 14 MB of pending writes refuse every staged catch-up.

The watch is new, gets a phone's overwrite without the old value, and relays it to the hub. --control lets the phone
sync with the hub first, so that the hub has the old value."""

from common import IS_CONTROL, Violation, generate_text, run_scenario


def run_test(cluster):
    hub, phone = cluster.join_device("hub"), cluster.join_device("phone")
    watch, tablet = (cluster.join_device(name, should_sync=False) for name in ("watch", "tablet"))
    hub.run("sync")
    hub.import_lines({"key": f"memory/{index}", "value": generate_text(10_000)} for index in range(1400))
    for value in "12":
        phone.run("put", "note/1", value)
    hub.start_daemon("--offline", "--listen", "127.0.0.1:7400")
    phone.start_daemon("--offline", "--listen", "127.0.0.1:7401")
    watch.run("sync", "--peer", "127.0.0.1:7401")
    for device in (phone, watch) if IS_CONTROL else (watch, phone):
        device.run("sync", "--peer", "127.0.0.1:7400")
    exit_code, result = [tablet.try_run("sync", "--peer", "127.0.0.1:7400") for _ in range(3)][-1]
    if exit_code != 0 or tablet.get_values("note/1") != ["2"]:
        raise Violation(f"expected a new device to catch up from the hub, got exit {exit_code}: {result.get('error')}")


run_scenario(run_test)
