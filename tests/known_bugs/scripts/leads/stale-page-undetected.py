"""One page of store.sqlite has its previous content, as after a write that the disk lost.

Each changed page is tried in turn. The control changes no page.
"""

import shutil

from common import IS_CONTROL, Cluster, check_equal, replace_directory, run_script

PAGE_BYTES = 4096


def run_scenario(root):
    cluster = Cluster(root, node_count=1)
    household = cluster.create_household()
    laptop, violations = cluster.join_device(household, "laptop"), []
    database = laptop.directory / "store.sqlite"
    cluster.call_service(household, "put", key="rule/seat", value="aisle")
    laptop.run("sync")
    laptop.run("compact")
    previous = database.read_bytes()
    cluster.call_service(household, "put", key="rule/red-eye", value="never")
    laptop.run("sync")
    laptop.run("compact")
    current = database.read_bytes()
    shutil.copytree(laptop.directory, root / "intact")
    for start in range(0, min(len(previous), len(current)), PAGE_BYTES):
        end = start + PAGE_BYTES
        if previous[start:end] == current[start:end]:
            continue
        replace_directory(laptop.directory, root / "intact")
        if not IS_CONTROL:
            database.write_bytes(current[:start] + previous[start:end] + current[end:])
        for command in (["list", "rule/"], ["verify"], ["sync", "--timeout", 10]) * 2:
            laptop.try_run(*command)
        result, label = laptop.try_run("list", "rule/"), f"page {end // PAGE_BYTES}"
        if result.exit_code != 0:
            violations.append(f"{label} is not repaired: {result.stdout.strip()}")
        elif len((listing := result.parse_json())["items"]) != 2:
            status = laptop.submit_action({"request_id": label, "kind": "book", "reads": [listing["token"]]})
            violations.append(f"{label}: the list lacks rule/red-eye, and an action on it is {status['state']}")
    check_equal(violations, [], "the violations after two runs of verify and sync")


run_script(run_scenario)
