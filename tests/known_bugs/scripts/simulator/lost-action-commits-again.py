"""If a cloud restore and device damage both lose an action, its resubmission commits again over newer values."""

from common import check_seed

check_seed(920004740, "P1: final state of Device(0) neither shows nor supersedes the put")
