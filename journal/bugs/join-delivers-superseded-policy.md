# `join` delivered a superseded policy

**Found by.** A model tester, on real processes.

**Symptom.** The operator set a policy during a hold, and a store then reported an earlier one. In about half of the
households a new device got the earlier one, and ran an action that the policy in force forbids.

**Cause.** `GetPolicy` returned the last live version in version order, and every other reader the one that was set
last.

**Fix.** All use `StoredPolicy::merge`.

**Test.** `joining_device_gets_the_latest_of_concurrent_policies`, which failed without the fix.

**Cost.** None.
