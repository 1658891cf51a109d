"""If two devices are damaged around a cloud restore, the value that a lost overwrite replaced is lost too."""

from common import check_seed

check_seed(930027959, "P2: read of Key")
