"""A hub that has a device's removal accepts that device once one of the hub's pages is damaged.

--control omits the damage.
"""

from common import IS_CONTROL, Violation, generate_text, require, run_scenario


def run_test(cluster):
    hub, stolen = cluster.join_device("hub"), cluster.join_device("stolen")
    marker = generate_text(200)
    hub.run("put", "note/1", marker)
    hub.run("sync")
    hub.run("device", "remove", stolen.id)
    hub.start_daemon("--offline")
    hub.stop_daemon()
    if not IS_CONTROL:
        with open(hub.directory / "store.sqlite", "r+b") as database:
            database.seek(database.read().index(marker.encode()))
            database.write(b"\0" * 8)
        require(hub.try_run("verify")[0] == 1, "verify found no damage")
    stolen.run("put", "rule/red-eye", "allowed")
    hub.start_daemon("--offline", "--listen", "127.0.0.1:7400")
    exit_code, result = stolen.try_run("sync", "--peer", "127.0.0.1:7400", "--timeout", "10")
    hub.stop_daemon()
    for _ in range(2):
        hub.try_run("sync")
    versions = cluster.call_service("get", key="rule/red-eye")[1]["versions"]
    if exit_code == 0 or versions:
        raise Violation(
            f"expected the hub to refuse the removed device, got exit {exit_code} and "
            f"{[version.get('value', '<deleted>') for version in versions]} in the cloud"
        )


run_scenario(run_test)
