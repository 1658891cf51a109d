# Commits that are `unverifiable` after a restore (K54)

**Not reproduced for a restore of the cloud alone.** `restores_contest_no_commit_whose_reads_nobody_has_written` has 64 cases: a gated or a local
commit, a key or a prefix, an archived or a lost value, compaction, one or two restores, and two orders of the reports. Unrelated writes follow
each commit, and none is flagged. No change was needed for that.

The audit's runs also restored and damaged stores. `docs/contracts.md` lists the causes that those add. The share of 4 to 8% was not measured again.
