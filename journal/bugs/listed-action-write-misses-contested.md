# An action's write under its own listing contested no commit

**Found by** a model tester of the gate.

**Symptom.** An offline phone's held action listed `rule/` and wrote a rule. Bookings that had read `rule/` and committed meanwhile
were not `contested`.

**Cause.** The gate recomputes the basis of a listed key, which raised its read position to the gate's head. `contested` takes that
position for what the author had seen.

**Fix.** The read position is at most the latest cursor of the submission and its listings. A current listing is at or above the purge
horizon, so the write gets no new delete marker.

**Test.** `write_under_a_listing_contests_only_the_commits_that_its_submitter_had_not_seen` failed before the fix.

**Cost.** None.
