# A forbidden unsent write destroyed a leaf's only copy of the value that it hid

**Found by** a model tester of leaves' reports.

**Symptom.** After a restore without the archive the key had a delete and the forbidden value, and the confirmed value was gone.

**Cause and fix.** Each of three causes lost the value on its own.

| Cause | Fix |
|---|---|
| The report listed a value as superseded that only an unsent write hid | It lists only what a write with a position has superseded |
| The merge appended unsent writes before the values that they supersede | All writes that had a position on any leaf come first. The unsent ones follow in the leaf's order |
| A value that lacks a predecessor returns as a copy. The forbidden write names the original, so the copy was retired without a marker | `substitute_copies` gives the copy the marker, in every upload |

**Siblings.** The leaf's own write and a relayed one, a value of the service or of a device, a value that is itself unsent, and a chain of
forbidden writes. A relayed write whose value its author has dropped is now copied too, because only it names the hidden value.

The records of copies also precede the unsent writes. Otherwise the overwrite of a copy left its original, which a full replica had returned after
a second restore (seed 4500000190 on d694709b, and `unsent_overwrite_of_a_copy_replaces_the_original_that_a_second_restore_returns`).

**Test.** `leaf_returns_the_value_that_a_forbidden_unsent_write_hides` has 32 cases. It failed before each of the last two parts.

**Cost.** Two more passes over the staged batches. An upload with a forbidden write checks for copies.
