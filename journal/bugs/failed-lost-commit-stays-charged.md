# A `failed` report on a lost commit freed no money

**Found by.** The model that fixed [lost-local-commit-cannot-be-settled](lost-local-commit-cannot-be-settled.md), as a remainder.

**Symptom.** A restore of a store lost the only record of an escrow spend. The spend stayed charged after a `failed` report, and
`charged` was an error.

**Cause.** The guard had the holder's total and a fingerprint, so no replica knew the amount.

**Fix.** The guard lists each spend's budget, amount and counter in tagged entries after its fingerprint. A restored store copies
them to `\0lost-spend/`. The authority credits the report, and a record that arrives later takes over that credit.

**Test.** `lost_commit_accepts_a_report` asserted the old amount. `reports_on_lost_commits_move_their_amounts_once` and
`full_guard_keeps_every_commit_and_the_newest_spends` were not run without the fix. The script passes.

**Cost.** Usually 12 more bytes of the guard per listed spend, in the same encoding. A full guard keeps the amounts of its newest
spends. A spend that an earlier release guarded, or that a copy inherits, has no amount.
