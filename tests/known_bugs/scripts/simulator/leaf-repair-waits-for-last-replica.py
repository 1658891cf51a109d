# Known issue, rank 1: Simulated: a leaf's repair waits for good for the only full replica, which has lost its guard.
# Not strict: a seed's history changes with each commit.
# Needs 1 core for 30 s.
from common import check_seeds

check_seeds([2800007120, 3100015781], "--all-features")
