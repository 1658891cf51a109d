# Known issue, rank 3: A TypeScript action can overtake its client's unawaited write of a key that it only reads.
# Not strict: the write may win each race.
"""The action is called after the write, and should be refused for its stale read. The control awaits the write."""

from common import IS_CONTROL, Cluster, Violation, run_node, run_script

PROGRAM = """
await device.call("policy/set", { policy: { kinds: { note: { consistency: "local" } } } });
const result = [];
for (let index = 0; index < 20; index++) {
  const [key, logKey] = [`rule/${index}`, `log/${index}`];
  const { token } = await device.get(key);
  // The put delays the write of `key`.
  const writes = Promise.all([
    device.put(logKey, "first"),
    device.write([{ key: logKey, value: "last" }, { key, value: "never" }]),
  ]);
  if (IS_CONTROL) await writes;
  result.push((await device.submitAction({ request_id: `note-${index}`, kind: "note", reads: [token] })).state);
  await writes;
}
"""


def submit_after_unawaited_write(root):
    cluster = Cluster(root, node_count=1)
    laptop = cluster.join_device(cluster.create_household(), "laptop")
    states = run_node(PROGRAM.replace("IS_CONTROL", str(IS_CONTROL).lower()), laptop)
    if "committed" in states:
        raise Violation(f"expected each action to be refused, but {states.count('committed')} of 20 committed")


run_script(submit_after_unawaited_write)
