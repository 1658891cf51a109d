# Pending webhooks took memory and CPU time without a bound

- **Found by:** a model tester of reconnect storms.
- **Symptom:** 105,000 effects for an unreachable target took 634 MiB and two to four cores, and logged each failure.
- **Cause:** Each pending effect had a task of 6 to 10 KB, with its own backoff.
- **Fix:** A target has 4,096 tasks. Beyond that a household has four for it, and its effects take turns and continue one backoff. A target logs one failure a second. The script's node takes 257 MiB and 0.9 cores in a debug build.
- **Siblings:** A paused outbox, a target that does not answer, and `Retry-After`.
- **Test:** `effects_without_a_task_are_counted_and_each_is_sent_once`, `effects_for_an_unreachable_target_take_turns_and_share_one_backoff`.
- **Cost:** Beyond the limit, an expired effect becomes `not_run` only at its turn, which can take an hour in a full outbox. It is never sent late. Memory still grows with the households that have pending effects.
