"""A shard has no leader after a series of restarts"""

from common import check_seed

check_seed(990058052, "a leader of every shard after the restarts")
