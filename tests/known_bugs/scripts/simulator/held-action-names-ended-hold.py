"""If a restore and damage destroy a held action's content, its status names an ended hold until it expires"""

from common import check_seed

check_seed(133533, "timed out waiting for a sync", "--kinds", "device-damage", "restore-cycle")
