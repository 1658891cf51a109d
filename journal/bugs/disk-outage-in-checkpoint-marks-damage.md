# A short disk outage left a household marked as damaged

**Found by** a model tester of disk faults.

**Symptom.** Opening a household's file failed on every node for seconds. The cluster stayed unhealthy afterwards.

**Cause.** The checkpoint turned the read error into corruption before it reported it, and only a read error is checked again.

**Fix.** It reports the original error.

**Test.** `household_is_intact_again_after_an_outage_that_a_checkpoint_has_met` failed without the fix.

**Cost.** None.
