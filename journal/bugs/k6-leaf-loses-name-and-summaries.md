# A leaf's lost name and summaries (K6)

**Found by** a model's reading of the code.

**The name** already returned with [the leaf's report](leaf-drops-received-writes.md): `leaf_returns_the_name_of_its_lost_enrollment` passed
without a further change.

**Symptom.** A backup was older than an action's summary, and no full replica reported. The leaf's retry ran the effect again, once later commits
had taken its entry in the guard.

**Cause.** Only the authority writes summaries, so the leaf's reload dropped them.

**Fix.** The reload saves each summarized commit that the new log lacks as a lost commit. A retry is then `committed` with the outcome `unknown`.

**Remains.** Its outcome and its idempotency key do not return, and neither does a summarized refusal.

**Test.** `action_whose_summary_only_a_leaf_has_does_not_run_again` failed without the fix.

**Cost.** A reload after such a restore looks up each of the leaf's summaries.
