# Known issue, rank 3: After a cloud restore, a damaged store has an unsent write that is based on a read of the lost
# log. Its repair can end its sessions a third time, to upload again.
"""A repair ends its store's sessions three times for one cloud restore."""

from common import check_seed

check_seed(1200012577, "the repair of store 0 restarted 3 times")
