# A reuploaded policy replaced one that was set after the restore

**Found by** a model tester, as a lead from the code. It was reproduced in the in-memory world of the action tests, and not with separate processes.

**How it showed.** The restored cluster's clock was behind that of the lost log. The operator set a policy and a quota during the hold. A store then reported the lost ones, which applied again.

**Cause.** Concurrent versions of both items merge by the time at which they were set.

**Fix.** At the end of a reupload, a value that this log has set since the restore is written again if another live value would win by time. It then supersedes that value.

**Test.** `settings_of_the_hold_outlast_lost_ones_that_have_a_later_time`.

Budgets and second restores have [their own fix](lost-budget-outranks-later-one.md).
