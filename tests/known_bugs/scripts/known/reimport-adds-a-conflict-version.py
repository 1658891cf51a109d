"""CLI-2: importing a store's own export must recreate a conflict, not add a version to it."""

from common import IS_CONTROL, run_test, sync_all


def test(cluster):
    laptop, phone = cluster.join_devices("laptop", "phone")
    laptop.run("put", "seat", "aisle")
    phone.run("put", "seat", "window")
    sync_all(laptop, phone)
    path = cluster.root / "export.jsonl"
    with open(path, "w") as file:
        laptop.start("export", stdout=file).wait(30)
    if not IS_CONTROL:
        laptop.run("import", path)
    values = laptop.get_values("seat")
    return values == ["aisle", "window"], f"expected ['aisle', 'window'], got {values}"


run_test(test)
