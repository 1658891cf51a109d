# During a hold, `action/submit` answered `committed` for content that never ran

**Found by.** A model tester, on real processes.

**Symptom.** The cloud service submitted a new action under the request id of a lost commit. A store reported that
commit while the call waited, and the call returned it.

**Cause.** The wait polled the status by request id, without comparing the content.

**Fix.** A submission that waited for a restore hold is sent to the gate again once it is decided, and the gate compares
the content.

**Test.** `held_submission_is_not_answered_with_the_reported_commit_of_other_content`, which failed without the fix.

**Cost.** One more round for such a call, and a copy of each submission in memory.
