"""`move-archive` while the old S3 endpoint drops packets. With --control it refuses connections instead.

Needs `nft`. Run it only in a network namespace of its own.
"""

import subprocess
import sys
import time

from common import CLEANUP, IS_CONTROL, Cluster, S3Server, run_test


def test(root):
    s3, cluster, location = S3Server(), Cluster(root), root / "backups"
    location.mkdir()
    cluster.environment = s3.environment
    cluster.start().create_household()
    cluster.run("cluster", "backup", "--location", "s3://bucket/cluster")
    if "--silent" in sys.argv:
        s3.select_fault = lambda method, key: time.sleep(600)
    else:
        rule = f"tcp dport {s3.port} {'reject with tcp reset' if IS_CONTROL else 'drop'}"
        rules = f"table ip s3_test {{ chain input {{ type filter hook input priority 0; {rule}; }}; }}"
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        CLEANUP.callback(subprocess.run, ["nft", "delete", "table", "ip", "s3_test"])
    start_time = time.monotonic()
    for _ in range(2):
        exit_code, report, error = cluster.try_run("cluster", "move-archive", "--location", location, timeout_s=130)
        print(f"{time.monotonic() - start_time:.0f} s:", exit_code, error or report)
        if exit_code == 0:
            break
    archive = cluster.run("cluster", "show-archive")["location"]
    return archive == str(
        location
    ), f"expected the archive at the new location; got exit {exit_code}, archive at {archive}"


run_test(test)
