"""P1: a saved write is never lost, and concurrent writes are both kept."""

from collections import defaultdict

from ..record import Event, group_events
from ..values import get_value_ids, parse_sequence
from .history import History, Violations, describe_event, has_one_epoch
from .registers import REGISTER_PREFIXES, Registers
from .sequences import Sequences


def check_puts_survive(history: History) -> Violations:
    """A put is live in the end, unless a write that had read it has superseded it."""
    registers = Registers(history)
    for write in registers.writes:
        key, value = write["keys"][0], write["value"]
        if value and write["is_durable"] and value not in get_value_ids(history.final_items.get(key, [])):
            if not registers.may_be_superseded(key, value):
                yield f"{key}={value} of {describe_event(write)} is lost"


def check_deletes_survive(history: History) -> Violations:
    registers = Registers(history)
    for write in registers.writes:
        key, versions = write["keys"][0], history.final_items.get(write["keys"][0], [])
        if write["value"] or not write["is_durable"] or not versions or registers.superseders[write["version"]]:
            continue
        # An absent item hides its tombstones, so any write that read it as absent may supersede this delete.
        is_hidden = any(other["end"] > write["start"] for other in registers.unobserving_writes[key])
        if write["version"] not in [version[0] for version in versions] and not is_hidden:
            yield f"the delete {write['version']} of {key} by {describe_event(write)} is lost: {versions}"


def check_last_writes_survive(history: History) -> Violations:
    sequences = Sequences(history)
    for write in sequences.writes:
        for key in write["keys"] if write["is_durable"] else []:
            values = get_value_ids(history.final_items.get(key, []))
            if not any(
                parse_sequence(v) >= parse_sequence(write["value"]) or v in sequences.late_values for v in values
            ):
                yield f"{key}={write['value']} of {describe_event(write)} is lost: {values}"


def check_bulk_writes_survive(history: History) -> Violations:
    final_values: defaultdict[str, set[str | None]] = defaultdict(set)
    for key, versions in history.final_items.items():
        final_values[key[:-3]] |= get_value_ids(versions)
    for prefix, writes in group_events(history.list_writes("bulk/"), "bulk_prefix").items():
        saved_indexes = [
            index for index, write in enumerate(writes) if write["is_acknowledged"] and write["is_durable"]
        ]
        if not saved_indexes:
            continue
        allowed = {
            w["value"] for index, w in enumerate(writes) if index >= saved_indexes[-1] or not w["is_acknowledged"]
        }
        # On a store that has lost data, a delete without a token may supersede only a part.
        may_be_partial = None in allowed and history.find_loss_window(writes[0]["replica"], 0, float("inf"))
        if not allowed & (final_values[prefix] or {None}) and not may_be_partial:
            yield f"{prefix} has {final_values[prefix]}, expected one of {allowed}"


def check_superseded_writes_are_gone(history: History) -> Violations:
    registers = Registers(history)
    for write in registers.writes:
        key, value = write["keys"][0], write["value"]
        if value in get_value_ids(history.final_items.get(key, [])) and not history.is_near_damage(write):
            for other in registers.superseders[value]:
                if other["is_durable"] and registers.is_certain_superseder(other):
                    yield f"{key}={value} of {describe_event(write)} is live after {describe_event(other)}"
                    break


def is_loss_reported(history: History, write: Event, window: Event) -> bool:
    reports = [
        event["lost"]
        for event in (*history.events["loss_report"], *history.events["sync"])
        if event["replica"] == write["replica"]
        and window["start"] < event["time"] < window["end"] + 1
        and event["lost"]
    ]
    return any(
        lost["is_incomplete"]
        or lost["write_count"] > len(lost["writes"])
        or any(entry["version"] == write["version"] or entry["key"] == write["keys"][0] for entry in lost["writes"])
        for lost in reports
    )


def check_damage_is_reported(history: History) -> Violations:
    registers = Registers(history)
    for write in registers.writes:
        key, value = write["keys"][0], write["value"]
        if (
            value
            and write["is_acknowledged"]
            and not write["is_durable"]
            and not registers.may_be_superseded(key, value)
        ):
            window = history.find_loss_window(write["replica"], write["start"], write["end"], "damage_store")
            if (
                window
                and not history.may_lose_write(write, "restore_store", "remove_device")
                and not is_loss_reported(history, write, window)
            ):
                yield f"no report names the loss of {key}={value} by {describe_event(write)} in {window}"


def check_values_were_written(history: History) -> Violations:
    """No replica shows a corrupt value, another key's value, or that of a rejected write or refused action."""
    for read in (*history.events["read"], *history.finals.values()):
        for key, versions in read["items"].items():
            for value in get_value_ids(versions) if not key.startswith(("counter/", "result/", "bulk/")) else ():
                write = history.writes_by_value.get(value)
                if not write or key not in write["keys"] or not write["is_possible"]:
                    yield f"{read['replica']} shows {key}={value} at {read['time']:.3f}"


def check_writes_are_stored_once(history: History) -> Violations:
    """A value has one version and a version one value, and a retry with a request id returns the first answer."""
    registers, versions_by_value, values_by_version = Registers(history), defaultdict(set), defaultdict(set)
    for read in filter(has_one_epoch, history.list_reads(*REGISTER_PREFIXES)):
        for version, value, _ in (entry for versions in read["items"].values() for entry in versions if entry[1]):
            versions_by_value[value].add(version)
            values_by_version[version].add(value)
    for value, versions in versions_by_value.items():
        write = history.writes_by_value.get(value)
        if write and len(versions) > 1:
            is_put_again = any(history.is_in_loss_window(w, "remove_device") for w in registers.superseders[value])
            if not (
                is_put_again or history.is_near_damage(write) or history.is_near_restore(write["start"], write["end"])
            ):
                yield f"{value} of {describe_event(write)} has the versions {versions}"
    yield from (
        f"{version} has the values {values}" for version, values in values_by_version.items() if len(values) > 1
    )
    for retry in history.events["write_retry"]:
        if retry["is_different"] and has_one_epoch(retry):
            yield f"the retry of {retry['key']} by {describe_event(retry)} got another answer: {retry['error']}"
