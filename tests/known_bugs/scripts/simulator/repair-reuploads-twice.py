"""A repair beside other reuploads to a restored cloud can need a second reupload, and so further syncs"""

from common import check_seed

check_seed(134777, "restarted 3 times", "--kinds", "device-damage", "restore-cycle")
