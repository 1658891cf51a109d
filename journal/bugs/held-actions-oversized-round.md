# Held actions with more than 32 MiB of writes stopped the household

**Found by** a model tester of the gate.

**How it showed.** Six actions of 6 MB waited for one device. After its sync they stayed held, and every write and sync of the
household failed.

**Cause.** A round resumed up to 32 actions whatever their size, and each later round resumed them again.

**Fix.** The [bound on a round's bytes](round-exceeds-entry-limit.md) applies to held actions. The rest are due at once.

**Test.** `held_actions_that_become_due_together_may_exceed_an_entry` built an entry of 35,002,358 bytes before the fix.

**Cost.** None beyond that bound's.
