# A repair showed a superseded value beside its successor

**Found by** the simulator, in seed 3105 with `--kinds device-damage restore-cycle` on 72a7d44.

**Symptom.** After a repair without a loss, other devices showed a put together with one that had indirectly replaced it, until the repaired
store uploaded its unsent writes.

**Cause.** The repair never retired a version that one of its unsent writes supersedes, because the index omits a pending write that a
pending one supersedes. But it keeps a positioned one, so the absence of that is evidence as for any other.

**Fix.** The exception applies only to a version that may have been pending.

**Test.** `reupload_retires_a_superseded_value_that_an_unsent_write_names_too` failed without the fix.

**Cost.** None.
