# Known issue, rank 1: Simulated: after a gap in the archive and an override, a read can lack an earlier write or show a
# superseded one, or a sync never ends (not traced).
# Not strict: a seed's history changes with each commit.
# Needs 1 core for 120 s.
from common import check_seeds

# About 1 in 50 of these seeds fails, so the test outlasts a change of their histories.
check_seeds(
    range(4500000090, 4500000240),
    "--kinds",
    "restore-cycle,archive-gap,service,leaves,device-restore,combined-loss,override",
)
