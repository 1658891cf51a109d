# A clock reading counted against a permit's lifetime

**Found by:** a model tester of the gate's fixes. It was a regression.

**Symptom:** At a round trip of 5.2 s, an action that expires within a day committed, and its effect never started.

**Cause:** The permit's age began when the submission was queued, one round trip before it left.

**Fix:** The age begins when the reading arrives for which the submission waited.

**Test:** `clock_reading_does_not_count_against_the_lifetime_of_a_permit` failed before the fix.
