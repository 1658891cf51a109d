# The report of a leaf's copy replaced that of its original

**Found by** simulator seed 2700002673 on fcb0fa23, with `--all-features --add-kinds leaves,erasure,archive-gap,restore-cycle,device-damage`.

**Symptom.** After a restore without the archive, a value that the leaf had overwritten twice returned as a conflict.

**Cause.** A device has one staged report. The second store's last part replaced the first one's list of superseded writes.

**Fix.** An intact store's last part that awaits its merge is kept beside the later one, until the merge. A damaged store's replaces none.

**Remains.** From reading: if the first store's session ends before its last part, the second store's completes its batches. The conflict then
lasts until the first store's next sync.

**Test.** `report_of_a_leafs_copy_does_not_replace_that_of_its_original` failed without the fix.
