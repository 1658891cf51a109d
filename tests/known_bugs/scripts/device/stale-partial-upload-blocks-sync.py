"""The cloud's prefix of an interrupted upload makes every later cloud sync of a large backlog fail.

An upload of 600 small writes times out on a slow link, and a hub then relays those writes. The device later saves 1,000
values of 20 KB. --control omits the interrupted sync.
"""

from common import IS_CONTROL, Proxy, Violation, generate_text, require, run_scenario


def run_test(cluster):
    hub, phone = cluster.join_device("hub"), cluster.join_device("phone")
    proxy = Proxy("127.0.0.1:21000", bytes_per_s=20_000)
    phone.run("cloud", "set", proxy.address)
    phone.import_lines({"key": f"note/{index}", "value": generate_text(300)} for index in range(600))
    if not IS_CONTROL:
        require(phone.try_run("sync", "--timeout", "3")[0] == 1, "the slow sync was not interrupted")
    proxy.close_connections()
    proxy.bytes_per_s = None
    hub.start_daemon("--listen", "127.0.0.1:7400")
    phone.run("sync", "--peer", "127.0.0.1:7400")
    hub.call("sync")

    phone.import_lines({"key": f"memory/{index}", "value": generate_text(20_000)} for index in range(1000))
    exit_code, result = [phone.try_run("sync", "--timeout", "30") for _ in range(4)][-1]
    unsynced_count = phone.run("status")["unsynced_writes"]
    if exit_code != 0 or unsynced_count:
        raise Violation(
            f"expected 0 unsynced writes after four syncs on a fast link, got {unsynced_count}: {result.get('error')}"
        )


run_scenario(run_test)
