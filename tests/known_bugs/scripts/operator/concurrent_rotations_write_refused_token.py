"""Runs `rotate-token service` in two copies of the cluster directory at once. The control runs them in sequence."""

import shutil

from common import BINARY, IS_CONTROL, Cluster, require, run_test, start_process

ROUND_COUNT = 8


def test_rotations(root):
    cluster = Cluster(root).start_all()
    household = cluster.create_household()
    for round_index in range(ROUND_COUNT):
        directories, commands = [cluster.directory, root / f"copy-{round_index}"], []
        shutil.copytree(*directories, ignore=shutil.ignore_patterns("nodes", "*.pending"))
        for directory in directories:
            commands.append(start_process([BINARY, "cluster", "rotate-token", "service", "--cluster", directory]))
            if IS_CONTROL:
                commands[-1].wait(timeout=60)
        exit_codes = [command.wait(timeout=60) for command in commands]
        tokens = [(directory / "service.token").read_text().strip() for directory in directories]
        statuses = [cluster.call_service(1, household, "get", {"key": "k"}, token)[0] for token in tokens]
        if (0, 401) in zip(exit_codes, statuses, strict=False):
            return (
                f"expected a refusal or a token that works; got exit codes {exit_codes}, and statuses "
                f"{statuses} for the written tokens"
            )
        require(0 in exit_codes, "both rotations failed")
        (cluster.directory / "service.token").write_text(tokens[exit_codes.index(0)])
        cluster.run_command("cluster", "rotate-token", "service", "--finish")


run_test(test_rotations)
