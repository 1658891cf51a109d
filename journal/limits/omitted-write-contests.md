# A write that a download omits sets `contested`

**Found by** a model tester of the core, as `repair-between-restores-contests-seen-commit`.

A device that had seen a commit wrote twice to a key under its reads. The submitter repaired its store and set `contested`. A trace showed that it did
so in the repair, and that the restores had no part: `repair-contests-overwritten-write` has none.

A repair downloads a catch-up, which omits superseded writes. The second write names the version of the first, but not its `read_position`. That is
all that tells whether the author had seen the commit, so the download has no rule that is right in both cases. The device sets the flag, as
docs/contracts.md says of a write that it cannot examine, since otherwise it would miss a concurrent write.

An exact answer needs every log to keep and send the headers of superseded writes for 7 days, which is a new format. That was not attempted.
