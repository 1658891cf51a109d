# A held action that names no executor is refused for good after the policy changes its kind's executor

Found by a model tester, and open. Its script is `tests/known_bugs/scripts/gate/changed-default-executor-refuses.py`.

- Rank: 2
- Regression: no

**Promise.** ACT-3; contracts.md: `executor` defaults to the policy's. This is another input of outdated-default-executor-refuses.

**Trigger.** Plain use. The kind's executor changes from `device` to `cloud`. An outdated laptop runs `action submit --offline`, and then `sync`. The gate refuses with `policy`.

**Cause.** `Entry::insert` (action/entry.rs) stores `Executor::Default` only in place of `none`, so the next process loses `has_default_executor` for any other default. `update_default_executor` drops it too.

**Repeats.** 3 of 3. The control, in which one process submits and sends it, passes.
