# A forbidden delete erased a confirmed put after a restore

**Found by** a library test, and shown on real processes by a model tester of the leads.

**Symptom.** A hub relayed a watch's put to the cloud. A restore lost it, and the operator removed the watch or set a policy. The put
then arrived together with the watch's delete, before the hub's report. The item was absent everywhere, without a conflict.

**Cause.** Ingestion took both writes for forbidden, and copies no forbidden put that its batch supersedes. The report showed that the put
was accepted, but the recheck ran only for rules that a report brings.

**Fix.** During a hold, a second recheck applies the rules after the fork, each from its position. It returns the puts that ingestion
misjudged, from the log or the upload. The markers that those puts had caused are retired, unless a rule of an earlier log justifies them.

**Test.** `report_returns_an_accepted_put_that_arrived_with_its_forbidden_delete`, which failed without the fix, and the four tests after it.

**Cost.** If the log has a rule after the fork, a report in the hold uploads all its lost writes, and the authority scans the log once more.

A report after an override has [its own fix](late-report-loses-accepted-put.md).
