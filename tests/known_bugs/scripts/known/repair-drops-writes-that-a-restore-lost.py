"""A store with one damaged page must keep its intact writes that a cloud restore has lost."""

import random

from common import IS_CONTROL, check, run_test


def test(cluster):
    (phone,) = cluster.join_devices("phone")
    generator = random.Random(1)
    phone.import_items((f"memory/{index:04}", generator.randbytes(1000).hex()) for index in range(2000))
    phone.sync()
    cluster.create_backup()
    phone.sync()
    cluster.start_archive_outage()
    for index in range(12):
        phone.run("put", f"rule/{index}", "saved")
    phone.sync()
    phone.run("compact")
    cluster.restore_backup()
    if not IS_CONTROL:
        path = phone.directory / "store.sqlite"
        with open(path, "r+b") as file:
            file.seek(path.stat().st_size // 2 // 4096 * 4096 + 1000)
            file.write(bytes(range(64)))
        check(phone.run_with_exit_code("verify", exit_codes=(0, 1))[0] == 1, "verify found no damage")
    exit_codes = [phone.run_with_exit_code("sync", exit_codes=(0, 1))[0] for _ in range(3)]
    count = len(phone.run("list", "rule/")["items"])
    return count == 12, f"expected 12 saved rules, got {count}; sync exit codes {exit_codes}"


run_test(test)
