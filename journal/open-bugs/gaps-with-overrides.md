# Gaps of the archive with overrides

With `--kinds restore-cycle,archive-gap,service,leaves,device-restore,combined-loss,override`, 22 of 600 seeds
from 4500000000 failed on b45489b7. Six of those were traced. The fixes changed the histories, and each seed that failed afterwards was traced too.

| Message | At fault | Cause |
|---|---|---|
| A read or a final state lacks a write, or shows a superseded one | A limit | [Only a store that has not reported has it](../limits/dependency-after-override.md) |
| The same | Product, fixed | [A leaf dropped what only it had](../bugs/leaf-drops-received-writes.md), and [hid what it had unsubscribed from](../bugs/leaf-report-hides-unsubscribed-write.md) |
| A sync never ends | Simulator | The gap lost a confirmed removal. The hold awaited that device, which the simulator had discarded |
| A removed device synchronized | A limit | The gap destroyed the only log with the removal. This one is inferred from its message |

## The recorded seeds

All seeds of K83 to K96, and 4137, 4225 and 4305 with `--all-features`, pass on fcb0fa23 or with the fixes below. Each commit can change a seed's
history, so only a traced seed shows a fix.

| Seeds | Cause |
|---|---|
| 2700002168, 4600000374, 4600000377 | [The checker and the simulator](../bugs/gap-and-override-break-causal-order.md) |
| 2700002077, 2700002399 | [An action's own returned write](../bugs/current-read-is-refused-as-stale.md) |
| 2700002453 (K93) | [A leaf dropped its held action](../bugs/leaf-drops-held-action.md) |
| 2700002065, 2700002033 | [Two keys of a scope](../bugs/recreated-scope-has-two-keys.md), and [concurrent dependencies](../bugs/concurrent-dependencies-refuse-current-read.md) |
| K84, K86, K87, K89, K90, K94, K96, and 2700001185 of K93 | Traced earlier: see [the simulator's journal](../simulator.md), and the bugs that name them |
| K83, K85, K88, K91, K92, K95, 2700002339, 4137, 4225, 4305 | Not traced, because they already pass on fcb0fa23 |

## Open

On fcb0fa23, 14 of 3,000 seeds failed: 1,000 each from 4500000000 with the kinds above, from 4600000000 with `removal,enrollment,old-cluster` added,
and from 2700002000 with `--all-features --add-kinds leaves,erasure,archive-gap,restore-cycle,device-damage`. The fixes above and
[one more](../bugs/leaf-copy-replaces-report.md) address 12. These causes are read from the traces, and no correction has confirmed them.

| Seed | On | Finding |
|---|---|---|
| 4600000785 | fcb0fa23 | Probably the checker. An old cluster accepted a write after the restore, and its only store was replaced. A leaf returned a later write, so the checker requires the first. No `WriteLost` names it |
| 4600000993 | fcb0fa23 | Product, rank 2: `known_issue_copy_of_a_dropped_write_outlasts_the_report_of_its_overwrite`. A leaf had unsubscribed from its write, so the log lists that as skipped. One store returned a copy. Another had seen the original overwritten, and its report does not retire the copy of a skipped write, which stays as a conflict |
| 2700002604 | ba8cea29 | Probably the checker. A repair with an incomplete and empty list of losses saved two writes again. The checker allows new versions only after a listed loss |
| 4600000080 | d694709b | Probably the checker. A gap lost a delete and its overwrite, and their only store was replaced. The history has `WriteLost` for both, and the checker still requires the delete |
