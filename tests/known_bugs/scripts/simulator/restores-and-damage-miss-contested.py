# Known issue, rank 2: Simulated: after restores and damage, a concurrent put does not contest a commit.
# Not strict: a seed's history changes with each commit.
# Needs 1 core for 30 s.
from common import check_seeds

check_seeds(
    [770976, 2000020173],
)
