# Known issue, rank 2: Simulated: two repairs during a restore's hold are still reporting after 120 s (not fixed; its
# seed now has another history).
# Not strict: a seed's history changes with each commit.
# Needs 1 core for 30 s.
from common import check_seeds

check_seeds([2630004895], "--all-features")
