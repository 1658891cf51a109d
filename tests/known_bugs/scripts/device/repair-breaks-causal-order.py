"""A repaired hub relays a write without the write that it depends on, although its author still has both.

The phone saves a document, the laptop reads it through the hub and saves a reference to it. Then the hub's copy of the
document is damaged. --control omits the damage.
"""

from common import IS_CONTROL, Violation, generate_text, require, run_scenario


def run_test(cluster):
    hub, phone, laptop, watch = map(cluster.join_device, ("hub", "phone", "laptop", "watch"))
    hub.start_daemon("--offline", "--listen", "127.0.0.1:7400")
    document = generate_text(200)
    phone.run("put", "document/1", document)
    phone.run("sync", "--peer", "127.0.0.1:7400")
    laptop.run("sync", "--peer", "127.0.0.1:7400")
    require(laptop.get_values("document/1") == [document], "the laptop lacks the document")
    laptop.run("put", "reference/1", "document/1")
    laptop.run("sync", "--peer", "127.0.0.1:7400")
    hub.stop_daemon()
    if not IS_CONTROL:
        with open(hub.directory / "store.sqlite", "r+b") as database:
            database.seek(database.read().index(document.encode()))
            database.write(b"\0" * 8)
    for _ in range(2):
        hub.try_run("sync")
    watch.run("sync")
    if watch.get_values("reference/1") and not watch.get_values("document/1"):
        raise Violation("expected an undamaged device to show reference/1 only with document/1, got reference/1 alone")
    for device in (phone, laptop, watch):
        device.run("sync")
    values = [watch.get_values(key) for key in ("document/1", "reference/1")]
    if values != [[document], ["document/1"]]:
        raise Violation(f"expected both writes after their authors synced, got {values}")


run_scenario(run_test)
