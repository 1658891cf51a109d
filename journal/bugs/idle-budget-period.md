# The cloud showed an idle household's ended period

**Found by:** a model tester of the gate.

**Symptom:** After midnight `budget/show` had yesterday's period and `spent`.

**Cause:** An idle household has no timer, and reads did not activate it.

**Fix:** The service's budget and action reads first run rounds while a deadline is overdue.

**Test:** `service_reads_the_current_period_of_an_idle_household` in the server tests failed before the fix.

**Cost:** One more quorum read for each of those requests.
