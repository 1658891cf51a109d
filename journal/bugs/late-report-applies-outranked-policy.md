# A late report applied an outranked policy

**Found by** a model tester of recent fixes, with separate processes.

**Symptom.** After two restores and overrides, a late report brought back, as a conflict, a value that a member had been allowed to
overwrite. It was a regression of 96be7935.

**Cause.** The recheck for later rules began at the fork with a policy that every other replaces. So it applied an older policy that a report
had brought after the fork.

**Fix.** It begins with the time of the latest live policy up to the fork.

**Test.** `later_rules::report_after_an_override_applies_no_outranked_policy` failed without the fix.

**Cost.** None.
