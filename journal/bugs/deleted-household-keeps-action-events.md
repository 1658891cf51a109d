# A deleted household's events outlasted restarts (K34)

**Found by** a model tester of the known issues.

**Symptom.** An event segment had a request id 40 days and a restart later.

**Cause.** Events were removed only by a pass after 10 minutes of uptime, and only at the first deletion of a segment.

**Fix.** A node also scans its feeds 10 s after its start. See second-scope-deletion-keeps-events.md.

**Siblings.** The events of deleted scopes.

**Test.** `each_deletion_drops_its_events_from_a_segment`. Only the script covers the scan at the start.
