"""An erasure removes every version that the cloud had under its prefix, for good, and no later put."""

import math

from ..record import Event
from ..scenario import CLOUD
from ..values import get_value_ids
from .history import History, Violations, describe_event, has_one_epoch


def find_erased_keys(history: History) -> dict[str, Event]:
    """Returns the keys that the cloud had confirmed when an erasure started that succeeded, with that erasure."""
    confirmations = [
        (key, read["end"])
        for read in history.list_reads("erase/")
        for key, versions in read["items"].items()
        if any(value and is_synced for _, value, is_synced in versions)
    ]
    writes = [
        write for write in history.list_writes("erase/") if write["replica"] == CLOUD and write["is_acknowledged"]
    ]
    confirmations += [(write["keys"][0], write["end"]) for write in writes]
    erasures = {erasure["prefix"]: erasure for erasure in history.events["erasure"] if erasure["is_acknowledged"]}
    return {
        key: erasure
        for key, time in confirmations
        if (erasure := erasures.get(key[: key.rindex("/") + 1])) and time < erasure["start"]
    }


def get_erasure_time(history: History, read: Event, erasure: Event) -> float:
    """Returns the time from which the replica of `read` must have applied `erasure`."""
    if read["replica"] == CLOUD:
        return float(erasure["end"])
    syncs = [sync for sync in history.complete_syncs[read["replica"]] if sync["epoch"] == read["epoch"]]
    return float(min((sync["end"] for sync in syncs if sync["start"] > erasure["end"]), default=math.inf))


def check_erased_values_are_gone(history: History) -> Violations:
    erased_keys = find_erased_keys(history)
    for read in filter(has_one_epoch, history.list_reads("erase/")):
        for key in read["items"].keys() & erased_keys.keys():
            if read["start"] > get_erasure_time(history, read, erased_keys[key]):
                yield f"{describe_event(read)} shows {key}, which {describe_event(erased_keys[key])} erased"
    for name, final in history.finals.items():
        for key in final["items"].keys() & erased_keys.keys():
            yield f"{name} finally has {key}, which {describe_event(erased_keys[key])} erased"


def check_erased_keys_leave_the_files(history: History) -> Violations:
    """A device's files are clear after its next sync, and the nodes' after an erasure that has waited."""
    erased_keys = find_erased_keys(history)
    for files in (*history.events["device_files"], *history.events["node_files"]):
        for key in files["matches"].keys() & erased_keys.keys():
            if "replica" in files or erased_keys[key]["waits"]:
                yield f"{files['matches'][key]} of {files.get('replica', 'a node')} has the erased key {key}"


def check_later_puts_survive(history: History) -> Violations:
    """An erasure without an answer may apply at any later time."""
    end_times = {e["prefix"]: e["end"] if e["is_acknowledged"] else math.inf for e in history.events["erasure"]}
    for write in history.list_writes("erase/"):
        key = write["keys"][0]
        if write["is_durable"] and write["start"] > end_times.get(key[: key.rindex("/") + 1], -math.inf):
            if write["value"] not in get_value_ids(history.final_items.get(key, [])):
                yield f"{key} of {describe_event(write)} is lost, although no erasure followed it"
