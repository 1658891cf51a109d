"""P2: a replica shows a write only with its dependencies, and keeps showing what it has shown or saved."""

from collections import Counter, defaultdict
from collections.abc import Iterator

from ..record import Event
from ..scenario import HOT_REGISTERS
from ..values import get_sequences, get_value_ids
from .history import History, Violations, describe_event, has_one_epoch
from .registers import REGISTER_PREFIXES, Registers
from .sequences import SEQUENCE_PREFIXES, Sequences

# The time, the replica with its epoch and a key, whether a read starts (else a read or write ends), its values, and it.
Step = tuple[float, tuple[str, int, str], bool, set[str], Event]


def check_dependencies_are_shown(history: History) -> Violations:
    sequences = Sequences(history)
    for read in history.list_reads("chain/"):
        view = sequences.relax_view(get_sequences(read["items"]))
        for value in set().union(*map(get_value_ids, read["items"].values())):
            write = history.writes_by_value.get(value)
            for key, sequence in write["dependencies"].items() if write and has_one_epoch(write) else ():
                if view.get(key, 0) < sequence:
                    yield f"{describe_event(read)} shows {value} with {key} at {view.get(key)}, expected {sequence}"
                    break


def check_transactions_are_whole(history: History) -> Violations:
    for read in history.list_reads("chain/"):
        view = get_sequences(read["items"])
        for client in {key.split("/")[2] for key in view}:
            if view.get(f"chain/a/{client}") != view.get(f"chain/b/{client}"):
                yield f"{describe_event(read)} shows a part of a transaction of {client}"
    final_counts: defaultdict[str, Counter[str]] = defaultdict(Counter)
    for key, versions in history.final_items.items():
        if key.startswith("bulk/"):
            final_counts[key[:-3]].update(get_value_ids(versions))
    listings = [(describe_event(r), r["key"], r["counts"]) for r in history.events["bulk_read"] if r["page_count"] == 1]
    for label, prefix, counts in listings + [("the final state", *entry) for entry in final_counts.items()]:
        if any(count % int(prefix.split("/")[2].split("-")[0]) for count in counts.values()):
            yield f"{label} shows a part of a transaction under {prefix}: {dict(counts)}"


def check_reads_are_current(history: History) -> Violations:
    """A read has its replica's own writes, what that has shown, and what the cloud had before a complete sync."""
    sequences = Sequences(history)
    bounds = sequences.compute_bounds()
    for read in filter(has_one_epoch, history.list_reads(*SEQUENCE_PREFIXES)):
        view = sequences.relax_view(get_sequences(read["items"]))
        if missing := bounds.find_missing((read["replica"], read["epoch"]), read["key"], view, read["start"]):
            yield f"{describe_event(read)}: {missing}"


def iterate_steps(registers: Registers) -> Iterator[Step]:
    history = registers.history
    for read in filter(has_one_epoch, history.list_reads(*REGISTER_PREFIXES)):
        for key in HOT_REGISTERS if read["operation"] == "list" else [read["key"]]:
            values = {value for value in get_value_ids(read["items"].get(key, [])) if value in history.writes_by_value}
            yield read["start"], (read["replica"], read["epoch"], key), True, values, read
            yield read["end"], (read["replica"], read["epoch"], key), False, values, read
    for write in registers.writes:
        if write["is_acknowledged"] and has_one_epoch(write):
            scope = (write["replica"], write["epoch"], write["keys"][0])
            yield write["end"], scope, False, {write["value"]} - {None}, write


def check_shown_values_stay(history: History) -> Violations:
    """A value stays on its replica until a write exists that supersedes it."""
    registers = Registers(history)
    shown: defaultdict[object, set[str]] = defaultdict(set)
    for _, scope, is_read_start, values, event in sorted(iterate_steps(registers), key=lambda step: step[0]):
        if not is_read_start:
            shown[scope] |= values
            continue
        for value in shown[scope] - values:
            if not registers.may_be_superseded(scope[2], value, event["end"]) and not history.is_near_damage(event):
                yield f"{describe_event(event)} no longer shows {scope[2]}={value}"
        shown[scope] &= values


def check_superseded_values_stay_hidden(history: History) -> Violations:
    registers = Registers(history)
    superseded: defaultdict[object, dict[str, Event]] = defaultdict(dict)
    for _, scope, is_read_start, values, event in sorted(iterate_steps(registers), key=lambda step: step[0]):
        if is_read_start:
            for value in values & superseded[scope].keys():
                write = superseded[scope].pop(value)
                if not history.is_near_damage(history.writes_by_value[value]) and not history.is_near_damage(event):
                    yield f"{describe_event(event)} shows {scope[2]}={value}, which {describe_event(write)} replaced"
            continue
        writes = [event] if event["type"] == "write" else [history.writes_by_value[value] for value in values]
        for write in filter(registers.is_certain_superseder, writes):
            for _, value in write.get("observed", []):
                superseded[scope].setdefault(value, write)
