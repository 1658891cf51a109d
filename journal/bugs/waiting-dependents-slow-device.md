# Dependents without a slot slowed their device

**Found by** a model tester of the gate.

**Symptom.** Beside 2,000 dependents of 100 unfinished actions, an unrelated action took 1.7 s. The fix of [resent actions](held-schedules-starve-short-syncs.md) had caused this.

**Cause.** Each poll read the records of every dependency again for each dependent.

**Fix.** A poll reads each dependency once (`DependencyCache`). It still hashes each name in `depends_on`.

**Siblings.** Dependents that the gate holds use the same cache.

**Test.** Only the tester's script shows the time. `dependents_without_a_slot_follow_the_failure_of_any_of_their_dependencies` checks the cached states, and does not depend on the fix.
