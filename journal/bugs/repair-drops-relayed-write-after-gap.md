# A repair dropped another device's intact write

**Found by** the simulator, in seeds 940044149 and 940061743.

**Symptom.** A store had a peer's unsent write intact, and had lost an earlier one of that peer. The peer was removed, or had lost
the write too. The repair listed the write as lost and discarded its last copy.

**Cause.** A write cannot keep its version after a gap in its actor's sequences, and the repair gave new versions only to its own
device's writes.

**Fix.** The store keeps such a write until every device has synchronized or is removed. If the original has not arrived by then,
it uploads a copy with the same author, unless the author's own repair has saved the same value again. The copy's version follows
from the original's and from what it supersedes, so the copies of two stores are one write. Copying at once was tried first, and
duplicated a write that a third device still had.

**Test.** `a_relayed_write_after_a_lost_one_is_uploaded_once_if_its_author_cannot_deliver_the_original`.

**Cost.** The copy conflicts with a later write of its item that has not seen it.
