# A queued TypeScript write read its arguments after its caller had reused them

**Found by:** a model tester of the fix of `typescript-overlapping-writes-are-reordered.md`, which caused it.

**Symptom:** A confirmed write had the content of the next batch.

**Cause:** The write was encoded when it started.

**Fix:** A call that may encode later copies its parameters at once.

**Siblings:** The repeated submissions of a slow effect and of a long wait.

**Test:** "a queued write keeps the arguments of its call".
