# A store restore between two pages leaves a mirror with values that no replica has

- **Found by** a model tester of the clients.
- **Symptom.** A page of `changes` showed an unsynchronized value. The store was restored, and the next page had no `reset`.
- **Cause.** A `has_more` cursor named the end of the listed keys, but their values came from the present state.
- **Fix.** The cursor also has the point at which the values were read, and a replica that does not cover it answers `reset`. A list's token is [stale in the same case](list-continued-on-lagging-replica.md).
- **Test.** `store_restore_between_two_pages_resets_a_mirror` failed before the fix. The tester's script was not kept, and was not rerun.
- **Cost.** A `has_more` cursor is longer.
