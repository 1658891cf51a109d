"""A search returns exactly the items that have its word."""

from ..values import get_value_ids
from .history import History, Violations, describe_event, has_one_epoch


def has_word(history: History, versions: list[list[str]], word: str) -> bool:
    return any(history.writes_by_value.get(value, {}).get("word") == word for value in get_value_ids(versions))


def check_search_hits_match(history: History) -> Violations:
    for search in history.events["search"]:
        for key, versions in search["hits"].items():
            if not has_word(history, versions, search["word"]):
                yield f"{describe_event(search)} found {key}={versions} for {search['word']}"


def check_search_is_complete(history: History) -> Violations:
    for search in filter(has_one_epoch, history.events["search"]):
        for key, versions in search["unchanged_items"].items():
            if has_word(history, versions, search["word"]) and key not in search["hits"]:
                yield f"{describe_event(search)} did not find {key}={versions} for {search['word']}"
