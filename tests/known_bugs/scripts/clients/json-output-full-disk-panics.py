"""A command with `--json` panics if its standard output is on a full disk."""

from common import IS_CONTROL, run_test


def test(cluster):
    with open("/dev/full", "w") as output:
        process = cluster.join_device("laptop").start_process(
            "list", *([] if IS_CONTROL else ["--json"]), stdout=output
        )
        exit_code = process.wait(60)
    if exit_code != 1:
        return f"expected exit code 1; got {exit_code}"


run_test(test)
