# Changed checks: gaps with overrides

Nobody else has checked these yet. [The bug](../bugs/gap-and-override-break-causal-order.md) has the traces.

| Check | Change | Still rejected |
|---|---|---|
| The checker's `bound_replacing_write` | A put need not supersede a write that its read was allowed to lack, unless that read showed it or a later write of its chain | The same conflict after a read that had the write: `write_conflicts_with_an_awaited_write_only_if_its_read_lacked_that` |
| The simulator's `advance_hold` | After a gap, the operator also handles a hold that begins again. No check or timeout changed | A hold that does not end |
| The simulator's `check_audits` | Stricter: all full replicas must agree on `contested` and its cause | |
