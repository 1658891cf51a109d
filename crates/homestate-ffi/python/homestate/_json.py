"""Payloads and results, with numbers that a `float` would round kept exact."""

from decimal import Decimal
from typing import Any

import simplejson


class JsonText(simplejson.RawJSON):
    """JSON that is passed on as it is written, as a payload or a result, or inside one."""


def encode_json(document: Any) -> str | None:
    return None if document is None else simplejson.dumps(document, namedtuple_as_object=False)


def encode_result(result: Any) -> str:
    """An object that JSON cannot represent becomes its `repr`."""
    return simplejson.dumps(result, namedtuple_as_object=False, default=repr)


def _parse_fraction(text: str) -> float | Decimal:
    exact, rounded = Decimal(text), float(text)
    return rounded if Decimal(repr(rounded)) == exact else exact


def decode_json(text: str | None) -> Any:
    return None if text is None else simplejson.loads(text, parse_float=_parse_fraction)
