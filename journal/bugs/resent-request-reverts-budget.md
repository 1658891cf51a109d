# A resent budget change undid another owner's later limit

**Found by:** a model tester of the clients.

**Symptom:** The reply to a `budget set` was lost. Another owner lowered the limit, and the first device's retry raised
it again.

**Cause:** That of [paused-node-reverts-policy](paused-node-reverts-policy.md).

**Fix:** The same: the retry finds its id among the recent changes.

**Test:** `change_whose_reply_was_lost_is_not_applied_again` in the server tests failed before the fix.

**Failed attempt:** The first version always asked for the last change, so the script, which drops every reply, never
saw the first limit. A synchronized device reads that id from its replica.
