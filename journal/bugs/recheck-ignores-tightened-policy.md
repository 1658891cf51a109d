# A claim started an effect that the policy had since forbidden

**Found by:** a model tester of the gate.

**Symptom:** An approved purchase ran after the owner had restricted its kind's roles, amount and executor.

**Cause:** `recheck_commit` had its own subset of the checks: the kind's existence and its grant.

**Fix:** The decision and the recheck call `PolicyEvaluation::evaluate_terms`. The commit has settled the class, the debit,
the approval and `fresh_from`.

**Siblings:** Claims, renewals and each webhook attempt. `budget`, `required_reads` and the writers of `writes_on_success`
count too. A webhook that was started before ends `unknown`.

**Test:** `claim_and_webhook_attempt_apply_the_current_policy` and `tightened_policy_makes_a_started_webhook_unknown`. The
simulator has it with `--contracts`.

**Cost:** A recheck reads the stored `writes_on_success`, if the household has any.
