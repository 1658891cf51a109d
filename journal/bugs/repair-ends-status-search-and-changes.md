# `status`, searches and change feeds failed while a repair waited

**Found by** a model developer, as the rest of [an earlier fix](interrupted-repair-ends-offline-use.md).

**Symptom.** After one damaged page they failed with `Damaged` until the awaited device had synchronized.

**Cause.** They read the rebuilt log, not the former items.

**Fix.** The former index gives the counts and the changes (`former_changes.rs`). It names damaged writes too, so a feed omits none, and the read of
that key fails. A search builds a temporary index of its prefix, and fails if that has a damaged write.

**Siblings.** The daemon's `changes`, and its lists of scopes, devices and unsynced items, and the policy. A sync still fails with the awaited devices.

**Open.** Actions, as `known_issue_store_under_repair_takes_no_action`. No attempt was made. A rebuilt store counts as restored, so it could commit
nothing locally, and a request must follow the waiting writes. The most that it could do is to hold the action, where it now returns an error.

**Tests.** `interrupted_repair_has_the_status_of_the_items_that_it_shows`, `search_of_an_interrupted_repair_fails_only_if_its_prefix_has_a_damaged_write`,
`change_feed_continues_through_a_repair_and_names_the_damaged_write`.

**Cost.** During a repair each search indexes its prefix again, and each page with changes walks the former index. Neither was timed.
