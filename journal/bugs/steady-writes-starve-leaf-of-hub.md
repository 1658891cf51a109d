# A hub with steady writes gave a leaf nothing

**Found by** a model tester of sync and scopes.

**Symptom.** The leaf kept its old rules until the writes paused.

**Cause.** The hub sent only while its archived cursor was its head.

**Fix.** It sends the archived prefix at once. It builds the other messages at its head, up to 1 MiB, and sends them once that head is
archived.

**Siblings.** Reloads, pending writes and the end of a sync wait in that queue. An offline hub sends the prefix unless it has compacted it.

**Test.** `a_sync_with_a_hub_ends_although_its_head_is_never_archived`, `an_offline_hub_gives_a_leaf_the_archived_prefix_of_its_log`.
