# Changed checks: gaps with overrides

[The bug](../bugs/gap-and-override-break-causal-order.md) has the traces.

| Check | Change | Still rejected |
|---|---|---|
| The checker's `bound_replacing_write` | A put need not supersede a write that its read was allowed to lack, unless that read showed it or a later write of its chain | The same conflict after a read that had the write: `write_conflicts_with_an_awaited_write_only_if_its_read_lacked_that` |
| The simulator's `advance_hold` | After a gap, the operator also handles a hold that begins again. No check or timeout changed | A hold that does not end |
| The simulator's `check_audits` | Stricter: all full replicas must agree on `contested` and its cause | |

## Second check

Model-labelled, by a model that did not write the changes. It read the diffs.

| Change | Verdict |
|---|---|
| `bound_replacing_write` | Looser, within [the limit](../limits/dependency-after-override.md): it needs a write that this reader may lack at that time, and that the read did not show |
| `advance_hold` | As strict: the operator still overrides only a hold whose awaited stores have all lost data |
| `check_audits` | Stricter |
| `retry_of_a_commit_that_only_the_guard_lists_is_never_refused` | Undeclared: e5833053 removed it, and no other test has its expiry. **Restored** unchanged, and it passes |
