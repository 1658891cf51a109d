"""After two repairs that lost nothing, a restore hold still needs the operator's override."""

from common import check_seed

check_seed(930002537, "incomplete_reports lists device")
