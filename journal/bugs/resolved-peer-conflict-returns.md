# The cloud undid the resolution of a peer's forbidden write (K12)

**Found by** a model tester of contracts.

**Symptom.** An owner's device flagged a forbidden put, and the owner resolved the conflict offline. After the sync the replaced value was back.

**Cause.** The device keeps the original beside the forbidden write. The cloud keeps a copy under a new version, which the resolution could not name.

**Fix.** The authority remembers the originals of its last 256 such markers in one private item (`marker_origins.rs`). An authorized upload that supersedes
the original retires the copy. A delete marker goes with the forbidden put that it flags.

**Siblings.** The resolution in the same batch, or after the cloud's flag. A forbidden delete and a new item. An owner's concurrent write, after which only
it and the forbidden write conflict, in either order. A needless conflict remains for an older marker, a removed device's write, and a write at the gate.

**Rejected.** A marker whose version derives from its original adds an actor for each. One that supersedes its original breaks the rule by which restores
recognize markers.

**Test.** `an_owners_write_that_replaces_a_value_also_replaces_the_clouds_copy_of_it`.

**Cost.** One lookup of a system item for each uploaded batch, which was not timed.
