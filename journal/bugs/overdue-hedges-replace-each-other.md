# An action starts five hedges at once

**Found by:** a model developer, from the trace of a run with a million devices

**Symptom:** A device in the background had waited up to 1 s for a write's answer when it got an action. It dialed five
nodes at once, kept the last, and so was relayed.

**Cause:** The foreground's shorter intervals made every hedge overdue, and a device keeps two attempts.

**Fix:** The timeouts after a hedge count from the time at which it started.

**Siblings:** A process that resumes after a suspension had the same overdue hedges.

**Test:** `a_move_to_the_foreground_starts_one_hedge_at_once`.
