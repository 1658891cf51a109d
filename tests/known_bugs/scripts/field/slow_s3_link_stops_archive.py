"""A device uploads 16 MB, and the link to S3 carries 2 Mbit/s. --control gives the link 4 Mbit/s."""

import base64
import json
import os
import time

from common import IS_CONTROL, Cluster, S3Server, WebhookTarget, run_test

TIMEOUT_S = 140


def test(root):
    s3, target, cluster = S3Server(), WebhookTarget(), Cluster(root, shard_count=1)
    cluster.environment = s3.environment
    cluster.add_webhook("pay", f"http://127.0.0.1:{target.port}/")
    cluster.start()
    household, other_household = cluster.create_household(), cluster.create_household()
    cluster.run("cluster", "backup", "--location", "s3://bucket/cluster")
    device = cluster.join_device(household, "laptop")
    lines = (
        json.dumps({"key": f"photo/{index}", "value_base64": base64.b64encode(os.urandom(100000)).decode()})
        for index in range(160)
    )
    device.run("import", "-", stdin="\n".join(lines))
    s3.link.bytes_per_second, s3.link.byte_count = 500000 if IS_CONTROL else 250000, 0
    start_time = time.monotonic()
    device.run("sync")
    time.sleep(15)
    is_archived = cluster.poll_archive(TIMEOUT_S - 15)
    elapsed_s, byte_count = time.monotonic() - start_time, s3.link.byte_count
    cluster.submit_webhook(other_household, "payment-1", "pay")
    outcome = cluster.poll_outcome(other_household, "payment-1", 10)
    print([line[:420] for index in range(3) for line in cluster.read_log(index).splitlines() if "ERROR" in line])
    return (
        bool(is_archived) and outcome == "succeeded",
        f"expected 16 MB archived in about {16e6 / s3.link.bytes_per_second:.0f} s; got archived: {is_archived} after "
        f"{elapsed_s:.0f} s and {byte_count / 1e6:.0f} MB on the link, another household's webhook: {outcome}",
    )


run_test(test)
