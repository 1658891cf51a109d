"""After cloud restores and two repairs, a read lacks an action's write. The checker may be at fault."""

from common import check_seed

check_seed(101139, "P2: read of Prefix", "--kinds", "device-damage,restore-cycle")
