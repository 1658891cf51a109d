# Three seeds with a gap and an override

**Found by** the simulator. Each seed was traced on fcb0fa23, and passes with its correction in a history that is the same up to the failure.
The 150 seeds from 4500000090 already passed there.

| Seeds | At fault | Cause | Correction |
|---|---|---|---|
| 2700002168, 4600000377 | Checker | A read lacked a write that only a waived store had, which [the limit](../limits/dependency-after-override.md) allows. The checker still required the put from that read to supersede that write. The product rightly kept both as a conflict | A put supersedes no write that its read was allowed to lack, and did not show |
| 4600000374 | Simulator | A gap lost the enrollment of a store that had lost data. Its report revealed it after the hold, which began again. The simulated operator watched only a restore's first hold, so nobody overrode it | The operator also watches a hold that begins again |

**Tests.** `write_conflicts_with_an_awaited_write_only_if_its_read_lacked_that` failed without the correction, and still rejects the conflict if the
read had the write. `seeds_with_a_gap_and_an_override_pass` has the seeds.
