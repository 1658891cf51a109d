"""A shard stays stalled, beside a draining node, after the faults have ended"""

from common import check_seed

check_seed(994006787, "a settled cluster")
