"""Two wrong clocks among five nodes must not move cluster time after a restart of all nodes. Needs faketime."""

import os
import subprocess
import time

from common import IS_CONTROL, create_cluster, run_cli, run_main

OFFSET_DAYS = 30


def test():
    library = subprocess.check_output(["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"], text=True).strip()
    wrong_clock_env = {"LD_PRELOAD": library, "FAKETIME": f"+{OFFSET_DAYS}d", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    with create_cluster(node_count=5, shard_count=40) as cluster:
        cluster.start()
        household = cluster.create_household()
        invite = cluster.run("household", "invite", "--household", household, "--member", "kim", "--role", "owner")[
            "invite"
        ]
        for node in cluster.nodes:
            node.stop()
        # Nodes 1 and 2 have the wrong clocks. The control starts them last instead of first.
        for node in reversed(cluster.nodes) if IS_CONTROL else cluster.nodes:
            node.start(wrong_clock_env if node.id <= 2 else None)
            time.sleep(2)
        time.sleep(10)
        cluster.call(household, "put", {"key": "key", "value": "text", "request_id": "put"})
        timestamp_ms = cluster.call(household, "get", {"key": "key"})["versions"][0]["timestamp_ms"]
        error_days = (timestamp_ms / 1000 - time.time()) / 86400
        exit_code, result = run_cli(
            "join",
            "--dir",
            cluster.root / "phone",
            "--name",
            "phone",
            invite,
            env={**os.environ, "XDG_STATE_HOME": str(cluster.root / "state")},
        )
        return (
            abs(error_days) < 0.01 and exit_code == 0,
            "cluster time to follow the three right clocks",
            f"a write's timestamp {error_days:.2f} days ahead; join with the invite exits {exit_code} "
            f"{result.get('error', '')}",
        )


run_main(test)
