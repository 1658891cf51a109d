"""After restores and two repairs, a device can lack a put that it must show"""

from common import check_seed

check_seed(132655, "neither shows nor supersedes", "--kinds", "device-damage", "restore-cycle")
