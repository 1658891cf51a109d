"""The refused requests of the checks of scopes, leaves and sign-in."""

from .history import History, Violations, describe_event


def iterate_accepted_probes(history: History, rule: str) -> Violations:
    for probe in history.events["probe"]:
        if probe["rule"] == rule and probe["status"] == 200:
            yield f"{describe_event(probe)} got an answer despite the rule {rule}: {probe['detail']}"
