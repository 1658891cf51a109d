# A late report uploaded writes that the cloud had

**Found by** a model tester of recent fixes, with separate processes.

**Symptom.** After an override and any change of the policy, each late store uploaded its whole lost log. It was a regression of 96be7935.

**Cause.** The authority asked for duplicates whenever the log had a rule after the fork.

**Fix.** After the hold it asks only if such a rule precedes a write that it forbids. It may then need a value that only this store has.

**Test.** `later_rules::report_after_an_override_repeats_no_write_if_the_later_rule_has_forbidden_none` failed without the fix.

**Cost.** The hello of a late report scans the log after such a policy. The protocol cannot ask for single writes, so the store still repeats
all its lost writes if there is a forbidden write, or if the round of its hello has an uncommitted write.
