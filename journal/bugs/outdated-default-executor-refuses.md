# An outdated policy's default executor got an action refused

**Found by:** a model tester of the gate.

**Symptom:** After an owner added a kind with `executor: cloud`, another device's action without `executor` was refused
for good.

**Cause:** The device resolved the default with its copy of the policy, and the gate took that for the caller's choice.

**Fix:** With `Features::POLICY_REFRESH`, the gate answers such a submission once with a position. The device downloads
the log through it, resolves the default again and repeats the submission. An explicit executor is then refused.

**Test:** `default_executor_follows_a_policy_that_the_submitter_lacked` failed before the fix.

**Cost:** That action waits for the download. A held action's stored content has the executor `default` if that resolved
to `none`. A default of `device` or `cloud` counts as explicit after a restart of the process.
