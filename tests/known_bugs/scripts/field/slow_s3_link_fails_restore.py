"""A restore reads 140 MB of archive, and uploads as much, at 12 Mbit/s. --control gives the link 48 Mbit/s."""

import base64
import json
import os
import time

from common import IS_CONTROL, Cluster, S3Server, run_test, wait_until


def test(root):
    s3, cluster = S3Server(), Cluster(root, shard_count=1)
    cluster.environment = s3.environment
    cluster.start()
    household, location = cluster.create_household(), "s3://bucket/cluster"
    cluster.run("cluster", "backup", "--location", location)
    device = cluster.join_device(household, "laptop")
    lines = (
        json.dumps({"key": f"photo/{index}", "value_base64": base64.b64encode(os.urandom(100000)).decode()})
        for index in range(1400)
    )
    device.run("import", "-", stdin="\n".join(lines))
    device.run("sync")
    wait_until(lambda: cluster.poll_archive(30), 1, "the archive's end")
    cluster.restart_with_empty_disks()
    s3.link.bytes_per_second, s3.link.byte_count = 6000000 if IS_CONTROL else 1500000, 0
    start_time = time.monotonic()
    for attempt_count in (1, 2):  # noqa: B007
        exit_code, report, error = cluster.try_run("cluster", "restore", "--location", location, timeout_s=280)
        print(f"{time.monotonic() - start_time:.0f} s:", exit_code, error or report)
        if exit_code == 0:
            break
    return exit_code == 0, (
        f"expected a restore in about {280e6 / s3.link.bytes_per_second:.0f} s; got exit {exit_code} "
        f"after {attempt_count} attempts and {s3.link.byte_count / 1e6:.0f} MB on the link"
    )


run_test(test)
