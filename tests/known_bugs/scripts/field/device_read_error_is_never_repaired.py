"""One page of store.sqlite fails with EIO. --control overwrites the same page with random bytes instead."""

from common import BadSector, Cluster, generate_text, run_test


def test(root):
    bad_sector, cluster = BadSector(root), Cluster(root).start()
    household = cluster.create_household()
    values = {f"note/{index}": generate_text(20000) for index in range(20)}
    for key, value in values.items():
        cluster.call(household, "put", key=key, value=value)
    device = cluster.join_device(household, "laptop")
    device.run("put", "unsent", "saved before the damage")
    database = device.directory / "store.sqlite"
    bad_sector.damage_file(database, database.stat().st_size // 2)
    device.environment.update(bad_sector.environment)

    for command in ["list", "verify", "sync", "sync", "sync", "verify"]:
        exit_code, document, _ = device.try_run(command, *(["--timeout", "10"] if command == "sync" else []))
        print(command, exit_code, str(document)[:230])
    unreadable_keys = [key for key in values if device.try_run("get", key)[0] != 0]
    is_uploaded = bool(cluster.get_values(household, "unsent"))
    return (
        not unreadable_keys and is_uploaded,
        f"expected every item to be readable after 3 syncs; got "
        f"{len(unreadable_keys)} unreadable of {len(values)}, unsent write uploaded: {is_uploaded}",
    )


run_test(test)
