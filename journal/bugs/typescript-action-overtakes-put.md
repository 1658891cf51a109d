# A TypeScript action overtook an earlier put of its key

**Found by:** a model tester of the clients.

**Symptom:** The earlier put silently replaced the action's write.

**Cause:** Only `put`, `delete` and `write` went through the client's queue.

**Fix:** Every call that writes does. A write that follows a submission waits only until `action/status` knows the action, because the submission waits for a handler that may write that key.

**Siblings:** Groups, reports, `erase`, `importFile` and `callAsApprover`, in all three clients. A plan's submission takes its turn once its reads have finished.

**Test:** `actions and erasures keep their order among the writes of a key`, and `a handler can write a key of its own action`.

**Cost:** Status requests, only while a write waits behind a submission.
