# An offline report replaced the executor's charge

**Found by** a model review of the gate.

**How it showed.** An executor charged 200 and an offline device reported 280. The action was charged 280 without notice.

**Cause.** Concurrent charges merged by maximum.

**Fix.** The earlier charge stands against a report, and the status has the reason `conflict`. If an executor may have stated the later
one, the larger stands.

**Test.** `offline_report_does_not_replace_a_known_charge` failed without the fix.

**Cost.** None.
