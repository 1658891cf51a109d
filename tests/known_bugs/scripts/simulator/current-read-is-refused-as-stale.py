# Known issue, rank 2: Simulated: a gap in the archive loses a commit, and one of its writes returns without its record.
# After an override the gate decides the action again, and refuses it with `stale_read` for that write, which stays.
# Not strict: a seed's history changes with each commit.
# Needs 1 core for 30 s.
from common import check_seeds

check_seeds(
    [2700002077, 2700002399], "--all-features", "--add-kinds", "leaves,erasure,archive-gap,restore-cycle,device-damage"
)
