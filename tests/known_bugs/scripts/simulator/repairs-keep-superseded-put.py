"""Repairs of several stores beside repeated cloud restores leave a superseded put in the final state"""

from common import check_seed

check_seed(3534, "shows the superseded put", "--kinds", "device-damage", "restore-cycle")
