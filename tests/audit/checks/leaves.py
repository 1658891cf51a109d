"""A leaf has exactly its subscription, and refuses every other read. P1 to P6 apply to it too."""

from .convergence import compare_items, get_visible_items
from .history import History, Violations
from .probes import iterate_accepted_probes


def check_leaves_converge(history: History) -> Violations:
    for name, final in history.finals.items():
        if final["is_leaf"]:
            yield from compare_items(name, final["items"], get_visible_items(history, final))


def check_leaves_refuse_other_reads(history: History) -> Violations:
    yield from iterate_accepted_probes(history, "subscription")
