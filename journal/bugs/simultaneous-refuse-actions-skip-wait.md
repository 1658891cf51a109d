# Simultaneous actions with `on_unavailable: refuse` were refused without their wait

**Found by:** a model tester of the fix of [busy-handler-holds-refuse-action](busy-handler-holds-refuse-action.md), which had caused it.

**Symptom:** Of six such actions behind a handler of 50 ms, most were refused within 0.25 s.

**Cause:** The wait for a slot and the submission were separate steps, so every waiter saw the same free slot.

**Fix:** One lock covers the check and the submission, and a loser waits again until its deadline.

**Test:** `simultaneous_actions_that_must_not_be_held_each_wait_for_capacity`. Its first form, which measured the wait, failed before the fix. It now pauses the clock, and requires that every action succeeds.

**Cost:** None.
