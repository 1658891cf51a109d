# Two reuploads removed an item, such as a budget

**Found by** the simulator, in seeds 940074109 and 950000976.

**Symptom.** After a restore and a repair the gate refused a spend with `no budget is named "weekly"`.

**Cause.** A restore lost two overwrites of the item, and damage destroyed both in one store. Its reupload passed the first
overwrite, and listed only the live second one as skipped. The cloud dropped another store's copy of the first as a duplicate, and
retired the value before it.

**Fix.** A reupload with damage lists as skipped every sequence that it neither has nor knows to be superseded, so that write
returns as a copy.

**Test.** `predecessor_of_a_destroyed_write_returns_from_a_store_in_which_it_is_live`.

**Cost.** A superseded value may return as a conflict, if the write that named it is destroyed.
