# The authority loaded a large conflict whole

**Found by** a model, as the remainder of [the fix for reads](large-conflict-exceeds-http-memory.md).

**How it showed.** An item had 200 concurrent values of 1 MB. One put at the quota raised its leader's peak memory by 185 MiB, and one
delete of a removed device by 190 MiB.

**Cause.** The checks for markers, reuploads, repeated puts and the quota called `get_item`, which loads every value.

**Fix.** They read the versions alone. One that needs a value loads it with `Overlay::load_value`, one at a time. A comparison keeps each
omitted value's hash for the round. `MemoryLog::get_versions` now omits every user value, so all of the authority's tests run this path.

**Test.** `write_at_the_quota_does_not_load_a_large_conflict` and `marker_copies_one_value_of_a_large_conflict_without_loading_the_others`
failed before the fix. No test measures the memory of a reupload or a repeated put.

**Cost.** None is known. The operator's replica digest and `household export` still load one item whole.
