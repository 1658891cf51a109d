# Gaps of the archive with overrides

`--all-features` never draws both. With `--kinds restore-cycle,archive-gap,service,leaves,device-restore,combined-loss,override`, 22 of 600 seeds
from 4500000000 failed on b45489b7. Six of those were traced. The fixes changed the histories, and each seed that failed afterwards was traced too.

| Message | At fault | Cause |
|---|---|---|
| A read or a final state lacks a write, or shows a superseded one | A limit | [Only a store that has not reported has it](../limits/dependency-after-override.md) |
| The same | Product, fixed | [A leaf dropped what only it had](../bugs/leaf-drops-received-writes.md), and [hid what it had unsubscribed from](../bugs/leaf-report-hides-unsubscribed-write.md) |
| A sync never ends | Simulator | The gap lost a confirmed removal. The hold awaited that device, which the simulator had discarded |
| A removed device synchronized | A limit | The gap destroyed the only log with the removal. This one is inferred from its message |

## Open

With `--all-features --add-kinds leaves,erasure,archive-gap,restore-cycle,device-damage`, 6 of 400 seeds from 2700002000 failed on b45489b7, and 3
on af2300c3.

| Seed | Finding |
|---|---|
| 2700002065 | [Fixed](../bugs/recreated-scope-has-two-keys.md) |
| 2700002033 | [Fixed](../bugs/concurrent-dependencies-refuse-current-read.md). It has no restore |
| 2700002399 | Open: `current-read-is-refused-as-stale`. A gap loses the commit of action 66, whose submitter never learns of it. Its write returns without its record, probably in a leaf's report. After an override the gate decides the action again, and that write makes its read stale. So a refused action's write is visible |

On 26e3d3cc, 5 of those 400 seeds fail. 2700002065 passes there, without a fix. With `removal,enrollment,old-cluster` added to the kinds of the
first paragraph, 2 of 600 seeds from 4600000000 fail. None of these is traced, so each may be the simulator's fault.

| Seed | Message |
|---|---|
| 2700002168, 4600000377 | A read or a final state shows a superseded put. Both fail on b45489b7 too |
| 4600000374 | A sync never ends, after two gaps and the repeated removals of both first devices |
| 2700002077 | The message of 2700002399 |
| 2700002339 | A store of a scope's audience lacks its key |
| 2700002453 | No action has the request id "16". It is outside those 400 |
