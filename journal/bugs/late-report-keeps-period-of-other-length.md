# A monthly budget renewed after a day

**Found by** a model developer who read the merge of ledgers. It was reproduced in the action tests, and not with separate processes.

**Symptom.** A restore lost a change from a daily to a monthly period, and its report arrived a day after an override. `spent` lacked the
first day and was reset at midnight, so the month's limit could be spent three times. In the other direction a daily budget lasted a month.

**Cause.** The merge took the later period from one version and the definition from the other.

**Fix.** The authority then adapts the period as `budget set` does.

**Test.** `longer_period_that_is_reported_in_the_next_period_counts_all_its_spends` and the next test failed without the fix.

**Cost.** One scan of the action records for such a merge.
