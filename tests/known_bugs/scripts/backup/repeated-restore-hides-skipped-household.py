"""One household's backup is damaged. `restore --allow-gaps` is interrupted after that shard, and repeated.
The run that exits 0 must list the skipped household. The control is not interrupted."""

import subprocess
import time

from common import BINARY, IS_CONTROL, Cluster, check_equal, flip_last_bit, require, run_script, start_process


def run_scenario(root):
    cluster = Cluster(root, shard_count=24)
    location = cluster.create_location("backups")
    household = next(household for household in iter(cluster.create_household, None) if household.startswith("0-"))
    cluster.call_service(household, "put", key="rule", value="confirmed")
    cluster.run("cluster", "backup", "--location", location)
    paths = list(location.glob("*/shards/0/data/*"))
    require(paths, "shard 0 has data objects")
    for path in paths:
        flip_last_bit(path)
    cluster.replace_all_disks()
    arguments = ("cluster", "restore", "--location", location, "--allow-gaps", "--concurrency", 1)
    if not IS_CONTROL:
        process = start_process([BINARY, *arguments, "--cluster", cluster.directory], stdout=subprocess.PIPE)
        while not list(location.glob("*/shards/1/generations/*")) and process.poll() is None:
            time.sleep(0.002)
        process.terminate()
        require(not process.communicate()[0], "the first restore was interrupted before its output")
    output = cluster.run(*arguments)
    print(output)
    require(cluster.get_values(household, "rule") is None, "the household was skipped")
    check_equal(output["skipped_households"], [household], "skipped_households")


run_script(run_scenario)
