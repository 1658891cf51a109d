# Known issue, rank 2: Simulated: a replaced cluster that lacks a device's enrollment accepts its forbidden write, which
# stays unflagged.
# Not strict: a seed's history changes with each commit.
# Needs 2 cores for 120 s.
"""The simulator excuses this case and counts it. About 1 in 150 of these seeds has it."""

import os
import subprocess
import sys

KINDS = "policy,old-cluster,restore-cycle,enrollment"

for seed in range(4100000000, 4100000600, 50):
    options = ["--seed", str(seed), "--count", "50", "--thread-count", "2", "--kinds", KINDS]
    output = subprocess.run(
        [os.environ["HOMESTATE_SIM"], "simulate", *options], stdout=subprocess.PIPE, text=True
    ).stdout
    if "checked.forbidden_write_count" not in output:
        print(output)
        sys.exit(2)
    if "policy.accepted_from_unknown_author" in output:
        print(f"expected a flag on each forbidden write; one of the 50 seeds from {seed} has none")
        sys.exit(1)
