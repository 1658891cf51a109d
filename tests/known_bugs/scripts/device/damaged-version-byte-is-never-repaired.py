"""One overwritten byte, at offset 63 of store.sqlite, makes the store a "newer format" that no sync repairs.

--control overwrites offset 59 of the same page instead.
"""

from common import IS_CONTROL, Violation, run_scenario


def run_test(cluster):
    phone = cluster.join_device("phone")
    phone.run("put", "rule/red-eye", "never")
    with open(phone.directory / "store.sqlite", "r+b") as database:
        database.seek(59 if IS_CONTROL else 63)
        database.write(b"\x5a")
    result = [phone.try_run("sync") for _ in range(2)][-1][1]
    values = [version["value"] for version in cluster.call_service("get", key="rule/red-eye")[1]["versions"]]
    if values != ["never"]:
        raise Violation(f"expected sync to repair the store and upload ['never'], got {values}: {result.get('error')}")


run_scenario(run_test)
