"""A household fills the disks up to the reserve and then deletes some items. Its compaction must not stop the
cluster."""

import shutil
import time

from common import (
    IS_CONTROL,
    MIB,
    create_cluster,
    enter_mount_namespace,
    generate_base64,
    require,
    run_main,
    wait_until,
)

DISK_MIB, VALUE_BYTES, VALUES_PER_WRITE = 256, 100_000, 10


def test():
    enter_mount_namespace()
    with create_cluster() as cluster:
        for node in cluster.nodes:
            cluster.mount_tmpfs(node, DISK_MIB)
        cluster.start()
        large, other = cluster.create_household(), cluster.create_household()

        def list_free_mib():
            return [round(shutil.disk_usage(node.data_directory).free / MIB, 1) for node in cluster.nodes]

        def put_small():
            return cluster.try_call(other, "put", {"key": "note", "value": generate_base64(5000)})

        keys, refusal_count = [], 0
        for index in range(600):
            writes = [
                {"key": f"photo/{index:04}/{part}", "value_base64": generate_base64(VALUE_BYTES)}
                for part in range(VALUES_PER_WRITE)
            ]
            status, _ = cluster.try_call(large, "write", {"writes": writes})
            if status == 200:
                keys, refusal_count = keys + [write["key"] for write in writes], 0
                time.sleep(0.1)
            else:
                refusal_count += status == 507
                time.sleep(3)
            if refusal_count == 5:
                break
        require(refusal_count == 5 and put_small()[0] == 200, "the reserve did not stop only the large household")
        print(f"the reserve stopped the household at {len(keys)} items; free MiB {list_free_mib()}")
        if not IS_CONTROL:
            deleted_keys = [key for index, key in enumerate(keys) if index % 25 < 13]
            cluster.call(large, "write", {"writes": [{"key": key, "deleted": True} for key in deleted_keys]})
            print(f"deleted {len(deleted_keys)} items")
        for second in range(30):
            status, result = put_small()
            if second % 5 == 0:
                print(f"other household's put: {status}; free MiB {list_free_mib()}")
            if status != 200:
                break
            time.sleep(1)
        if wait_until(lambda: put_small()[0] == 200, 45, 1):
            return True, "the other household to keep writing", f"status 200, free MiB {list_free_mib()}"
        put, get = put_small(), cluster.try_call(other, "get", {"key": "note"})
        deletion = cluster.try_run("household", "delete", "--household", large, "--yes")
        print(f"put {put}\nhousehold delete {deletion}\nrestarting every node")
        for node in cluster.nodes:
            node.stop()
            node.start()
        time.sleep(15)
        return (
            False,
            "the other household to keep writing, and `household delete` to work",
            (
                f"put {put[0]} and get {get[0]} after 45 s, `household delete` exit {deletion[0]}, "
                f"put {put_small()[0]} after a restart of all nodes, free MiB {list_free_mib()}"
            ),
        )


run_main(test)
