"""After an override applies a lost commit's writes again, the checker finds no serial order of the commits"""

from common import check_seed

check_seed(1469049, "no serial order")
