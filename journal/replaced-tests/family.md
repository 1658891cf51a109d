# Tests that approvals, groups and allowances changed

None was removed or replaced.

| Test | Change | Verdict of the second check |
|---|---|---|
| Those that build a `Request::Submit`, as in `size_limits` | The submission is boxed, and `followers` is empty | As strict: the same inputs and assertions |
| `approvals_groups_and_sequences_hold_through_failovers_and_restores` | Its escrow spends, and some gated ones, use a child budget | As strict: the same seeds and assertions. The checker applies the parent's bounds to the sum of both budgets |

## Checks that the fixes of seeds, audits and schedules changed

| Check | Change | Verdict of the second check |
|---|---|---|
| A refusal keeps its reason | `group_failed` may become `cancelled` | Matches docs/family.md. It needs an offline `group_failed`, a store without its own guard, and a second cancellation. The state must stay `refused` |
| A success has its `writes_on_success` | A key that a repair reported as lost is exempt | Matches docs/guarantees.md, by which the report names a destroyed write. Each action has its own key with one write, so the exemption covers only that write |
| The workload reports `failed` | Only if no store has the action's entry | No check is weaker: the earlier report could be false. An outcome that stays `unknown` still times the drain out |
| Every held action is decided in the drain | Dependents of orphaned effects may expire | Too wide: any orphan in the household excused every action that was held with `dependency`. Narrowed to those with an orphan among their own dependencies |
| The workload repeats no refused action after damage | It repeats a dependency | No check is weaker. `depends_on` accepts only actions that the store knows |
| The order of `action list`, over HTTP, the command and Python | Newest first | As strict: exact sequences in the documented order. `only_a_concurrent_write_contests_a_commit_of_the_cloud_service` sorts its ids, and the listing's own test asserts the order |
| The filter `budget` | It also lists a refused spend | As strict: an exact list, and `state` separates refusals |
| An allowance's member in Python | `cloud` replaces `member` | As strict: the same assertions with a name that is accepted |
| A summary's status | It lacks `changes` | Matches "Old actions" in docs/contracts.md. The other fields are still compared |
| The reads in an audit | 25 to 99 of 1,000, after the limit fell to 1 KiB | Too wide: 99 keys of 27 bytes are 2.6 KiB. Narrowed to at most 37 |
