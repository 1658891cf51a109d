# After a daemon restart, a caller that had written many keys conflicted with its own puts

**Found by** a model tester of the clients' fixes. The fix of `second-put-overwrites-unseen-write` caused it.

**Symptom.** A caller wrote 30,000 keys, and again after a restart. 11,795 were in conflict.

**Cause.** The stored authorship had at most 32,768 entries, in buckets that overflowed earlier.

**Fix.** A put's entry stays until a named caller supersedes that version. Only deletes and actions are evicted, beyond 16 in
each of 16,384 buckets.

**Test.** `a_named_caller_supersedes_all_puts_of_its_predecessor` failed before the fix.

**Cost.** See `caller-authorship-grows.md`, which this fix caused.
