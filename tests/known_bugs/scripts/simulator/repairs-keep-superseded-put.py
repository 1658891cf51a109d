"""Damaged stores beside cloud restores can leave a superseded put in the final state"""

from common import check_seed

check_seed(7791, "shows the superseded put", "--kinds", "device-damage", "restore-cycle")
