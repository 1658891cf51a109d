# A flag outlasted a late or repaired report of the policy that allowed its write

**Found by** a model developer, as the remainder of [a fix](flag-outlasts-lost-relaxation.md).

**Symptom.** A restore lost a restriction and its relaxation. If the relaxation was reported after an override or by a repaired store, the value
that an allowed write had replaced stayed as a conflict.

**Cause.** `RelaxedPolicy::start` retired nothing in those cases, although each needs only a narrower exception.

**Fix.** Every report of a policy starts the scan.

| Case | What still stays |
|---|---|
| A repair that may have lost a marker, which writes `damaged-report` | Every marker |
| A compaction since the restore, which may have removed the forbidden write | The markers of each key that a remaining policy restricts, and all if a removed device has written |

**Siblings.** The scan knew no audiences, so it could retire the marker of an outsider's write to a private scope. Those now stay. That is from
reading, and has no test.

**Remains.** A marker stays on a key with another forbidden write, which is flagged anyway, and as a delete after a reported purge.

**Tests.** `late_or_repaired_report_of_a_relaxation_removes_its_flags` failed without the fix.
`late_relaxation_keeps_the_marker_of_a_forbidden_write_that_compaction_has_removed` covers the second row.

**Cost.** Two scans of the log for such a report, if rules have caused markers.
