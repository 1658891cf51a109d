# Tests that approvals, groups and allowances changed

None was removed or replaced.

| Test | Change | Verdict of the second check |
|---|---|---|
| Those that build a `Request::Submit`, as in `size_limits` | The submission is boxed, and `followers` is empty | As strict: the same inputs and assertions |
| `approvals_groups_and_sequences_hold_through_failovers_and_restores` | Its escrow spends, and some gated ones, use a child budget | As strict: the same seeds and assertions. The checker applies the parent's bounds to the sum of both budgets |
