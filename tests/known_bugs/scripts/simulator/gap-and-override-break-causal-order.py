# Known issue, rank 1: Simulated: after a gap in the archive, with overrides, removals or damage, a read or a final
# state can show a superseded write, or a sync never ends (not traced).
# Not strict: a seed's history changes with each commit.
# Needs 1 core for 120 s.
from common import check_seeds

KINDS = "restore-cycle,archive-gap,service,leaves,device-restore,combined-loss,override"

check_seeds([2700002168], "--all-features", "--add-kinds", "leaves,erasure,archive-gap,restore-cycle,device-damage")
check_seeds([4600000377, 4600000374], "--kinds", f"{KINDS},removal,enrollment,old-cluster")
check_seeds(range(4500000090, 4500000240), "--kinds", KINDS)
