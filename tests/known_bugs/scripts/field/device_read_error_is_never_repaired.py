"""One page of store.sqlite fails with EIO, and a sync must repair the store. The control has no fault."""

from common import IS_CONTROL, BadSector, Cluster, SetupError, generate_text, run_test


def test(root):
    bad_sector, cluster = BadSector(root), Cluster(root).start()
    household = cluster.create_household()
    values = {f"note/{index}": generate_text(20000) for index in range(20)}
    for key, value in values.items():
        cluster.call(household, "put", key=key, value=value)
    device = cluster.join_device(household, "laptop")
    values["unsent"] = "saved before the damage"
    device.run("put", "unsent", values["unsent"])
    if not IS_CONTROL:
        database = device.directory / "store.sqlite"
        bad_sector.damage_file(database, database.stat().st_size // 2)
        device.environment.update(bad_sector.environment)
        exit_codes = [device.try_run(command)[0] for command in ["list", "verify"]]
        if exit_codes != [1, 1]:
            raise SetupError(f"expected list and verify to exit 1 for the unreadable page, got {exit_codes}")

    def read_values(key):
        return [version.get("value") for version in device.try_run("get", key)[1].get("versions", [])]

    results = [device.try_run(command) for command in ["sync", "verify"]]
    wrong_keys = [key for key, value in values.items() if read_values(key) != [value]]
    uploaded_values = cluster.get_values(household, "unsent")
    return (
        all(exit_code == 0 for exit_code, _, _ in results) and not wrong_keys and uploaded_values == [values["unsent"]],
        f"sync and verify returned {results}; keys with a wrong value: {wrong_keys}; uploaded: {uploaded_values}",
    )


run_test(test)
