# Slow readers of a large conflict blocked their household's lists

**Found by** a model tester of the memory limits. No release had it.

**How it showed.** Three change streams read a conflict of 9 MB at 80 KB/s. Meanwhile each `list` of the household got 503 after 10 s.

**Cause.** A response that [loads one value at a time](large-conflict-exceeds-http-memory.md) kept the reservation of its read, up to 40 MiB,
until its last value was sent.

**Fix.** `insert_values`, which builds such a body for `get`, `list`, `changes` and the change stream, shrinks the reservation to twice the
text without those values, plus 6 MiB for one value as JSON.

**Test.** `unread_responses_with_deferred_values_leave_memory_for_a_list` failed before the fix, and the script passes.

**Cost.** None. About 19 such responses at once still leave no room for a page in their household's 128 MiB.
