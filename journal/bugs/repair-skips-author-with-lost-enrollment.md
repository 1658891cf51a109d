# A repair did not await an author whose enrollment a restore had lost

**Found by** a model developer, who ran a remark of the journal (K73).

**Symptom.** A store's write was uploaded without the relayed write that it followed, although the author of that still had it.

**Cause.** Only a damaged row named the author, and an id that the log lacks counted as corrupt.

**Fix.** It counts as corrupt only if no restore may have lost enrollments. Under the same condition a removal accepts any id, so the wait for a
corrupt one can be ended.

**Remains.** A repair that ends with peers which all lack the enrollment was not tried.

K73 also names the later writes of a device whose own write is destroyed in every copy. That stands, as
`a_repair_does_not_wait_for_a_corrupt_device_id` shows: withholding them would lose intact writes, and could not bring the dependency back.

**Test.** `repair_awaits_an_author_whom_only_a_damaged_row_names_if_a_restore_has_lost_its_enrollment`.
