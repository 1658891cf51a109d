# Known issue, rank 2: Simulated: an action is refused with `stale_read` although its reads are current (not traced).
# Not strict: a seed's history changes with each commit.
# Needs 1 core for 30 s.
from common import check_seeds

check_seeds([2700002033], "--contracts")
check_seeds(
    [2700002077, 2700002399], "--all-features", "--add-kinds", "leaves,erasure,archive-gap,restore-cycle,device-damage"
)
