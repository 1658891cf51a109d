# `fresh_from` did not wait for the submitter of a schedule

**Found by:** a model tester of the core.

**Symptom:** A scheduled webhook was sent against a rule that its offline submitter had saved.

**Cause:** The submitter was exempt, because a request follows its writes. A resumption has no request.

**Fix:** Only an evaluation for the submitter's request exempts it. If the action is then held for another cause, the gate
stores that the wait is over.

**Siblings:** Dependencies, restore holds, groups, and a policy that adds the member later.

**Test:** `resumed_action_awaits_its_submitter_if_fresh_from_names_it`.

**Cost:** An action that 0.4.0 held for an approval waits for one more sync of its submitter, if `fresh_from` names only that
device.
