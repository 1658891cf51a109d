# Slow uploads made a node refuse another household's action

**Found by** a model tester of the memory limits. No release had it.

**How it showed.** With `admission.max_bulk_bytes` at 12 MiB, twelve households uploaded 1 MB each on slow links. Another household's device
saved a photo, and its next action with `on_unavailable: refuse` was refused, although the node was idle. It also showed at the default limit.

**Cause.** An attempt to enforce that limit reserved each large frame's whole length, for at least 5 s if it arrived slowly. The photo
waited for a reservation, and the action waited behind it until the device's timeout of 5 s.

**Fix.** The reservations are reverted, because the isolation of households matters more than the limit.

**Test.** `upload_commits_while_stalled_frames_of_other_households_keep_their_sessions` failed before the fix, and the script passes.
The tests of the reservations were removed with them.

**Cost.** Uploads could exceed the limit, until [bytes were charged on arrival](../upload-limit.md).
