# A repaired store's report of a policy did not return the replaced value

**Found by** a model tester of recent fixes, with separate processes.

**Symptom.** A member overwrote an owner's archived value twice during a hold, and a second restore lost both writes. The store with the
lost policy repaired an unrelated page and reported. The owner's value was then on no replica.

**Cause.** The recheck returns a value that no forbidden write names if it is live on the reporting store. A repair downloads the restored
log first, so its actor table showed that log's live writes. The store made up for this with live copies, by a rule of its own that differed from
the authority's.

**Fix.** The authority alone decides. `\0former-knowledge` also lists the puts that the download has replaced, and the writes that the store had
without a position. The store's copy of a lost put is only a *value carrier*: the authority retires it, and takes the value from it as from an
intact store's duplicate.

With that alone, a value did not return if another damaged store had reported the rule without it. So a store reuploads for a carrier alone,
and a report during the hold repeats the recheck for its rules that the log already has. That adds only a value which a forbidden write names,
to an item without an allowed write.

**Test.** `repaired_reports::value_returns_although_the_forbidden_write_does_not_name_it` and
`value_returns_after_a_store_that_has_lost_it_reported_the_rule` failed without the fix.

**Cost.** Each reupload of a repair has `\0former-knowledge`. Its list is left out if the item would exceed 1 MiB. A later report of a known rule
scans the log up to three more times. An authority of fd4c218 retires a carrier without using it.
