# Known issue, rank 3: A TypeScript `erase` with `wait` delays its client's writes of its prefix until the wait ends.
"""One node of three is down, so the wait lasts until its timeout. The control erases another prefix."""

from common import IS_CONTROL, Cluster, Violation, run_node, run_script, wait_until

PROGRAM = """
let hasEnded = false;
const erasure = device.call("erase", { prefix: PREFIX, wait: true, timeout_s: 10 }).catch(() => {});
erasure.then(() => (hasEnded = true));
await device.put("rule/red-eye", "never");
const result = hasEnded;
await erasure;
"""


def put_during_erasure(root):
    cluster = Cluster(root)
    laptop = cluster.join_device(cluster.create_household(), "laptop")
    for key in ("rule/old", "note/old"):
        laptop.run("put", key, "value")
    laptop.run("sync")
    leaders = wait_until(lambda: [n["id"] for n in cluster.get_status()["nodes"] if n["leader_count"]], 30, "a leader")
    process = cluster.processes.pop(next(node for node in cluster.node_ids if node not in leaders))
    process.kill()
    process.wait(60)
    laptop.run("sync")
    if run_node(PROGRAM.replace("PREFIX", '"note/"' if IS_CONTROL else '"rule/"'), laptop):
        raise Violation("expected the put to return during the erasure's wait, but it returned afterwards")


run_script(put_during_erasure)
