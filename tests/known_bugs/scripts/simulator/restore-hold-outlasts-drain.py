# Known issue, rank 2: Simulated: with the smallest batch sizes, a restore's hold has not ended at the timeout.
# Not strict: a seed's history changes with each commit.
# Needs 1 core for 30 s.
from common import check_seeds

check_seeds([3100014740], "--all-features")
