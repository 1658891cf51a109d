"""Runs `revoke-node` without --force for two of six nodes at once. The control starts the second after the first has
exited."""

from common import BINARY, IS_CONTROL, Cluster, poll_until, run_test, start_process

ROUND_COUNT, SHARD_COUNT = 3, 24


def test_revocations(root):
    for round_index in range(ROUND_COUNT):
        cluster = Cluster(root, zones="abcabc", shard_count=SHARD_COUNT, name=f"cluster-{round_index}").start_all()
        commands = []
        for node in (2, 3):
            commands.append(
                start_process([BINARY, "cluster", "revoke-node", "--node", node, "--cluster", cluster.directory])
            )
            if IS_CONTROL:
                commands[-1].wait(timeout=60)
        exit_codes = [command.wait(timeout=60) for command in commands]
        if not poll_until(lambda: cluster.try_command("cluster", "status")[0] == 0, 40):
            return (
                f"expected a refusal of the revocation that removes a quorum; got exit codes {exit_codes} in round "
                f"{round_index + 1}, and stalled shards {cluster.get_status()['stalled_shards']} after 40 s"
            )
        for node in cluster.initial_nodes:
            cluster.stop_node(node)


run_test(test_revocations)
