# Known issue, rank 2: One follower behind a slow link fills the leader's disk, and the healthy quorum refuses writes.
# Not strict: it depends on when the nodes measure their disks.
# Needs 2 cores for 60 s.
"""A follower behind a slow link retains the leader's WAL without bound, until the healthy quorum refuses every
write.
"""

import base64
import os
import subprocess
import time

from common import IS_CONTROL, Cluster, mount_data_directories, poll_until, require, run_test

# The documented bound is four times this setting, which is 1 GiB by default. It is lowered to keep the run short.
RETAINED_LOG_BYTES = 2 << 20
DISK_MIB = 160
RATE_BITS_PER_S = 2_000_000
VALUE_BYTES = 150_000
# 225 MB of overwrites of one key, so the live state stays small.
WRITE_COUNT = 1_500
RECOVERY_TIMEOUT_S = 30


def run_shell(command):
    subprocess.run(command, shell=True, check=True, capture_output=True)


def limit_link(port):
    run_shell("tc qdisc add dev lo root handle 1: htb default 1")
    run_shell("tc class add dev lo parent 1: classid 1:1 htb rate 50gbit quantum 60000")
    run_shell(f"tc class add dev lo parent 1: classid 1:2 htb rate {RATE_BITS_PER_S} quantum 60000")
    run_shell("tc qdisc add dev lo parent 1:2 bfifo limit 30000")
    run_shell(f"tc filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:2")


def test(root):
    run_shell("ip link set lo mtu 1500 gso_max_size 8000")
    settings = {"retained_log_bytes": RETAINED_LOG_BYTES, "checkpoint_bytes": 2 << 20}
    cluster = Cluster(root, shard_count=1, has_tls=False, settings=settings)
    directories = mount_data_directories(cluster, DISK_MIB, 20_000)
    cluster.start_all()
    household = cluster.create_household(household="0-0000000000000001")
    require(cluster.inspect_household(household)["leader"] == 1, "node 1 does not lead shard 0")

    def put_value(key="a", byte_count=VALUE_BYTES):
        body = {"key": key, "value": base64.b64encode(os.urandom(byte_count)).decode(), "overwrite": True}
        return cluster.call_service(1, household, "put", body)[0]

    def measure_mib(name):
        return int(subprocess.getoutput(f"du -sm {directories[1] / name} 2>/dev/null").split()[0])

    for index in range(100):
        require(put_value(f"document/{index}") == 200, "a put was refused before the fault")
    # In the control the follower is down, and not only slow.
    cluster.stop_node(3) if IS_CONTROL else limit_link(cluster.get_port(3) + 2)
    for write_count in range(WRITE_COUNT):
        time.sleep(0.02)
        # A short shortage, which compaction or truncation ends, is no failure.
        if not poll_until(lambda: put_value() == 200, RECOVERY_TIMEOUT_S, interval_s=1):
            return (
                f"expected {WRITE_COUNT} confirmed writes; got status {put_value()} for {RECOVERY_TIMEOUT_S} s after "
                f"{write_count}, with {measure_mib('wal')} MiB of WAL "
                f"and {measure_mib('storage')} MiB of households on "
                "the healthy leader"
            )
    return None


run_test(test)
