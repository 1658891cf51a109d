# A stale effect had no outcome after `sync --exec` (K30)

**Found by** a model tester's check of ACT-17, once, which it called inconclusive.

**Not reproduced.** The gate held an action for `fresh_from` and committed it without a permit. A write then made its read stale: another device's, the
submitter's own, or one after the submitter had downloaded the commit. One `sync --exec` ended the effect as `not_run` with `stale_read` in 18 of 18 cases on
0.4.0, and in 18 of 18 on fcb0fa23.

If the write reaches the gate before the commit, the action is `refused`, runs nothing and has no outcome. That is right, and matches the observation.
