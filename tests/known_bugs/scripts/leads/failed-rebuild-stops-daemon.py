"""After a rebuild fails on a full disk, every call to the daemon fails, also once the disk has room.

The control does not fill the disk.
"""

import base64
import contextlib
import os
import shutil

from common import IS_CONTROL, Cluster, check_equal, mount_tmpfs, require, run_script


def damage_value(device, value):
    """Overwrites 16 bytes of `value` in store.sqlite."""
    path = device.directory / "store.sqlite"
    content = bytearray(path.read_bytes())
    offset = content.find(value[len(value) // 2 :][:24].encode())
    require(offset > 0, "store.sqlite contains the value")
    content[offset : offset + 16] = bytes(16)
    path.write_bytes(content)


def run_scenario(root):
    disk = mount_tmpfs(root / "disk", "4m")
    cluster = Cluster(root, node_count=1)
    household = cluster.create_household()
    laptop, hub = (cluster.join_device(household, name) for name in ("laptop", "hub"))
    sync_command = ["sync", "--timeout", 20, "--peer", hub.start_daemon("--listen", "127.0.0.1:0")[1]["listen_address"]]
    shutil.move(laptop.directory, disk / "laptop")
    laptop.directory, value = disk / "laptop", base64.b64encode(os.urandom(15_000)).decode()
    laptop.run("put", "damaged", value)
    laptop.run("put", "intact", "1")
    damage_value(laptop, value)
    require(laptop.start_daemon("--offline")[1], "the daemon started")
    if not IS_CONTROL:
        with contextlib.suppress(OSError):
            (disk / "filler").write_bytes(bytes(8 << 20))
    require(laptop.try_run("get", "damaged").exit_code == 1, "a read finds the damage")
    require(laptop.get_values("intact") == ["1"], "the intact item is readable")
    print("first sync:", laptop.try_run(*sync_command))
    exit_codes = {"get on the full disk": laptop.try_run("get", "intact").exit_code}
    (disk / "filler").unlink(missing_ok=True)
    # The sync that completes the repair exits 1, because it reports the lost write.
    laptop.try_run(*sync_command)
    for command in (sync_command, ["get", "intact"], ["put", "new", "1"]):
        result = laptop.try_run(*command)
        print(result)
        exit_codes[command[0]] = result.exit_code
    check_equal(exit_codes, dict.fromkeys(exit_codes, 0), "the exit codes")


run_script(run_scenario)
