"""A repair ends its store's sessions three times for one cloud restore."""

from common import check_seed

check_seed(1200012577, "the repair of store 0 restarted 3 times")
