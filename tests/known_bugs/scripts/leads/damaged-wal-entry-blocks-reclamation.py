"""One damaged, applied entry that is retained for a stopped node blocks the reclamation of the WAL for every shard.

Trigger: one flipped bit in that entry, on one node. The script then overwrites one key of another shard.
"""

import base64
import os
import time

from common import IS_CONTROL, Cluster, Violation, get_shard, run_script

MARKER = base64.b64encode(os.urandom(18))
WRITTEN_MIB = 300


def run_scenario(root):
    cluster = Cluster(root, node_count=4, shard_count=8)
    voters, households = cluster.list_voters(), [cluster.create_household() for _ in range(40)]
    damaged_node, stopped_node = 2, 4
    households = [household for household in households if damaged_node in voters[get_shard(household)]]
    idle = next(household for household in households if stopped_node in voters[get_shard(household)])
    busy = next(household for household in households if stopped_node not in voters[get_shard(household)])
    cluster.stop_node(stopped_node)
    cluster.call_service(idle, "put", key="note", value=MARKER.decode())
    # The next write would otherwise rewrite the page of the entry.
    cluster.call_service(busy, "put", key="photo", value=os.urandom(16384).hex())
    time.sleep(4)
    directory = cluster.get_node_directory(damaged_node)
    path = next(path for path in directory.glob("data/wal/*.wal") if MARKER in path.read_bytes())
    if not IS_CONTROL:
        with open(path, "r+b") as file:
            file.seek(file.read().index(MARKER))
            file.write(bytes([MARKER[0] ^ 1]))
            file.flush()
            os.fsync(file.fileno())

    for _ in range(WRITTEN_MIB):
        cluster.call_service(busy, "put", key="photo", value_base64=base64.b64encode(os.urandom(1 << 20)).decode())
    time.sleep(25)
    wal_mib = sum(path.stat().st_size for path in directory.glob("data/wal/*.wal")) >> 20
    print("WAL MiB:", wal_mib, "warnings:", (directory / "node.log").read_text().count("cannot reclaim WAL space"))
    if wal_mib > WRITTEN_MIB // 2:
        raise Violation(f"the idle node's WAL: expected at most {WRITTEN_MIB // 2} MiB, got {wal_mib} MiB")


run_script(run_scenario)
