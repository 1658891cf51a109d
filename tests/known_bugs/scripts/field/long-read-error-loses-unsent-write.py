# Known issue, rank 2: A read error of some pages that lasts through a sync counts as damage, so their unsent writes are
# lost even if it then ends.
"""A read error of one page lasts through a sync and then ends, and the unsent write on that page is lost.

In the control the error ends before the sync.
"""

from common import IS_CONTROL, BadSector, Cluster, SetupError, generate_text, run_test


def test(root):
    bad_sector, cluster = BadSector(root), Cluster(root).start()
    household = cluster.create_household()
    device, value = cluster.join_device(household, "laptop"), generate_text(20000)
    device.run("put", "unsent", value)
    database = device.directory / "store.sqlite"
    bad_sector.damage_file(database, database.read_bytes().index(value[10000:10016].encode()))
    device.environment.update(bad_sector.environment)
    if device.try_run("get", "unsent")[0] != 1:
        raise SetupError("the read of the unsent write did not fail")
    if not IS_CONTROL:
        device.try_run("sync")
    bad_sector.end_fault()
    device.run("sync")
    version_count = len(cluster.get_values(household, "unsent"))
    return version_count == 1, f"expected 1 version of the write in the cloud, got {version_count}"


run_test(test)
