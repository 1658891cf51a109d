"""After a restore, a repair that has lost an unsent overwrite can remove the older value before later ones arrive"""

from common import check_seed

check_seed(134963, "neither shows nor supersedes", "--kinds", "device-damage", "restore-cycle")
