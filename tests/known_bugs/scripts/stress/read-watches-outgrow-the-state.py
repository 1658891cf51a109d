# Known issue, rank 3: A device's watches of reads outgrow the household's state, outside the quota.
# Needs 2 cores for 60 s.
"""A device stores about 250 bytes for each read of each commit, for at least 7 days and outside the quota.

The household has 300 KB. Thirty actions each read its 10,000 keys. In the control each reads 10.
"""

from common import IS_CONTROL, require, run_scenario

KEY_COUNT, ACTION_COUNT = 10_000, 30
MAX_STORE_MB = 50


def commit_actions_with_many_reads(cluster):
    cluster.start_nodes()
    cluster.create_household()
    keys = [f"memory/{index:020}" for index in range(KEY_COUNT)]
    cluster.call_service("write", writes=[{"key": key, "value": "v"} for key in keys])
    hub = cluster.join_device("hub")
    hub.start_daemon()
    tokens = [hub.call_daemon("get", key=key)["token"] for key in keys[: 10 if IS_CONTROL else KEY_COUNT]]
    for index in range(ACTION_COUNT):
        status = hub.call_daemon("action/submit", action={"request_id": str(index), "kind": "book", "reads": tokens})
        require(status["state"] == "committed", f"action {index} is {status['state']}")
    hub.stop_daemon()
    hub.run_command("sync")
    used_mb = hub.run_command("compact")["used_bytes"] / 1e6
    store_mb = sum(path.stat().st_size for path in hub.directory.rglob("*")) / 1e6
    got = f"{store_mb:.0f} MB after `compact`, with used_bytes of {used_mb:.1f} MB"
    return store_mb <= MAX_STORE_MB, f"a store of at most {MAX_STORE_MB} MB", got


run_scenario(commit_actions_with_many_reads)
