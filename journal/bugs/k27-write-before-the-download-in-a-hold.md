# A write ahead of its action's download stayed in conflict after a restore hold (K27)

**Found by** a model developer, as a cost of [the first fix](../write-before-the-download.md).

**Symptom.** A caller wrote a key before its device had downloaded its action's write of that key. The cloud received that during a restore hold,
and both versions stayed.

**Cause.** A missing report may have a policy that forbids the later write, so the hold retired nothing. It also deleted the declaration.

**Fix.** The authority keeps the declaration in a system item, and applies it at the end of the hold. It retires a version only if the later write is allowed
by then, its device is not removed, and the key has no marker of a rule.

**Siblings.** Deletes, a new leader during the hold, a lost commit whose write another store returns, and one whose write the authority applies
again under a new version. After an override, a declaration waits for that new version in the same way. A device also declares the lost writes that it has
reported, which I missed at first.

**Test.** `write_ahead_of_the_download_replaces_its_callers_action_write_during_a_restore_hold` and
`write_ahead_of_the_download_replaces_its_callers_lost_action_write_after_an_override`.
`write_ahead_of_the_download_keeps_its_callers_action_write_if_a_reported_policy_forbids_it` passed before too, and guards the fix.

**Cost.** The end of such a hold reads the action records once more.
