# Known issue, rank 2: Simulated: a restored store's held action loses its content (not fixed; its seed now has another
# history).
# Not strict: a seed's history changes with each commit.
# Needs 1 core for 30 s.
from common import check_seeds

check_seeds([2800023396], "--all-features")
