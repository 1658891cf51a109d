# Two slow clocks of six at a restart of the cluster keep cluster time behind, even after they are corrected

Found by a model tester, and open. Its script is `tests/known_bugs/scripts/operator/corrected-clocks-leave-time-behind.py`.

- Rank: 3
- Regression: no

**Promise.** RAF-6 (cluster time ignores a minority of wrong clocks). docs/operations.md: a slow clock holds it back "until it is corrected".

**Trigger.** All six nodes stop for 2 hours. One shard's three nodes start first, and two of them have clocks that stood still. The others start, and the two clocks are corrected. With six right clocks, cluster time stays 2 hours behind. `cluster status` is healthy and shows `clock_error_ms`. With one slow clock (the control) it follows.

**Cause.** In `ClusterClock::follow_median` (consensus `node/clock.rs`), the median of the first three nodes is plausible, so the source becomes `Median` without `has_partial_step`, before a majority of all members was heard. The later nodes adopt that source, and the downtime then counts as a step that needs `confirm-clock`.

**Repeated** 2 of 2, and on fd4c218. The control exits 0.
