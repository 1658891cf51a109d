"""The clocks of nodes 4 and 5, of five, are 9 minutes ahead. Node 5 restarts, and hears node 4 before the others.
An invite that is valid for 5 minutes must not expire. In the control only node 5's clock is ahead.
Needs faketime."""

import os
import signal
import subprocess
import time

from common import IS_CONTROL, Cluster, Device, require, run_test

INVITE_LIFETIME_S = 300


def test_restarts(root):
    library = subprocess.check_output(["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"], text=True).strip()
    env = {**os.environ, "LD_PRELOAD": library, "FAKETIME": "+9m"}
    env.update(FAKETIME_DONT_FAKE_MONOTONIC="1", FAKETIME_DISABLE_SHM="1")
    cluster = Cluster(root, zones="abcab").start_all()
    household = cluster.create_household()

    def create_invite():
        body = {"member": "gisela", "role": "owner", "expires_in_s": INVITE_LIFETIME_S}
        status, reply = cluster.call_admin(1, "POST", f"/households/{household}/invites", body)
        require(status == 200, f"creating an invite returned {status}: {reply}")
        return reply

    invite = create_invite()["invite"]
    for node in (4, 5):
        cluster.stop_node(node, signal.SIGTERM)
        cluster.start_node(node, env=None if IS_CONTROL and node == 4 else env)
        cluster.wait_until_healthy()
    # The partition makes node 5 hear node 4 first, which a plain restart does only sometimes.
    cluster.partition_nodes([4, 5])
    cluster.stop_node(5)
    cluster.start_node(5, env=env)
    time.sleep(5)
    cluster.heal_partition()
    cluster.wait_until_healthy()
    lead_s = create_invite()["expires_at_ms"] / 1000 - INVITE_LIFETIME_S - time.time()
    exit_code, output = Device(root, "phone").try_command("join", "--name", "phone", invite)
    if lead_s >= 60:
        return f"expected correct cluster time; it is {lead_s:.0f} s ahead; join: {output}"
    require(exit_code == 0, f"join failed: {output}")


run_test(test_restarts)
