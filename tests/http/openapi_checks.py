"""A check that schemathesis loads through SCHEMATHESIS_HOOKS."""

from typing import Any

import schemathesis

TIMEOUT_MESSAGE = "the erasure from the cloud's files timed out"


@schemathesis.check
def reject_other_unavailability(context: Any, response: Any, case: Any) -> None:
    """Accepts a 503 only if the generated `timeout_s` has ended before the nodes cleared their files."""
    if response.status_code == 503:
        assert "timeout_s" in case.body and TIMEOUT_MESSAGE in response.json()["error"], response.text
