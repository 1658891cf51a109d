# A webhook's valid `charged` is ignored if its `result` does not parse

**Found by** a model tester. [Its script](../../tests/known_bugs/scripts/leads/webhook-drops-charged.py) shows it.

**Trigger.** A 200 with `{"charged": 500, "result": "..."}`, whose result has a lone surrogate or a Latin-1 byte.

**Result.** `succeeded`, charged the declared 10. `"charged": 500.0` and `"500"` do the same (seen once each).

**Cause.** The last arm of the match in `interpret_response` (crates/homestate-server/src/outbox/response.rs) discards the whole report.
