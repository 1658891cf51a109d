# An owner's token that had only read survived a demotion

**Found by** a model tester of the fixes of writes.

**Symptom.** A member was promoted, only read, and was demoted. The owner's token then enrolled an owner's device.

**Cause.** A read records no promotion, so the record still had the role `member`, and the later token looked like no change.

**Fix.** The first read as an owner stores a demotion that precedes every token. It limits none, and each later token of a member is then recorded.

**Rejected.** Recording every member's tokens costs a replicated write for each new token, also of members who never were owners.

**Test.** `test_a_demotion_is_recorded_after_a_promotion_without_a_write` failed without the fix.

**Cost.** One write for a promoted member, which that read awaits.

**Limit.** The cloud knows of no demotion if it first sees the owner's token after the member's.
