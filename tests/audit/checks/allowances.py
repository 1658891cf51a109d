"""A spend of an allowance counts against it and against its parent."""

from ..scenario import ALLOWANCE, CLOUD, FAMILY_BUDGET
from .escrow import compare_ledger, sum_charges
from .history import History, Violations


def check_allowance_limits(history: History) -> Violations:
    for names, limit in ((["pocket"], ALLOWANCE["limit"]), (["family", "pocket"], FAMILY_BUDGET["limit"])):
        if (charged := sum_charges(history, *names)) > limit:
            yield f"the charges of {charged} to {names} exceed the limit {limit}"


def check_allowance_ledgers(history: History) -> Violations:
    yield from compare_ledger(history, "family", "pocket")
    if "pocket" in history.finals[CLOUD]["budgets"]:
        yield from compare_ledger(history, "pocket")
