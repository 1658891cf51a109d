# Known issue, rank 1: Simulated: a gap in the archive loses a private scope's key, and its creation is repeated after
# an override. Two replicas then list different items of that scope.
# Not strict: a seed's history changes with each commit.
# Needs 1 core for 30 s.
from common import check_seeds

check_seeds([2700002065], "--all-features", "--add-kinds", "leaves,erasure,archive-gap,restore-cycle,device-damage")
