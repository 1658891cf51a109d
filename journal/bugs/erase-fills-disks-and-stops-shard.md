# An erasure at the disk reserve filled every disk

**Found by** a model tester of load and limits.

**Symptom.** With 90 MiB free, the erasure of 500,000 long keys took the free space to 0 and stopped the shard.

**Cause.** An erasure logs each key again, in the Raft log, the household's tail and an index run, and ignored the allowance. Index
merges ignored the free space too, and a household's first erasure starts one of the whole index.

**Fix.** While space is short the authority logs one allowance a second, and each replica compacts and checkpoints after a step
(`Job::Reclaim`). Below half of the reserve it continues at 1 MiB a second down to the space that a catch-up leaves. A merge of
recent index runs takes at most an eighth of the free space. An erase whose remaining index would not fit compacts the rest,
and stays due.

**Siblings.** Scope deletions and member removals are the same job. The weekly erase and ordinary indexing share the limit on merges. Disks
that 0.4.0 has filled to 0 need space from the operator before the shard has a leader again.

**Test.** `erasure_adds_one_disk_allowance_a_second_and_waits_without_one`,
`retirement_of_an_index_that_exceeds_the_free_space_completes`,
`erasure_continues_below_half_of_the_reserve_while_the_disk_has_usable_space`.

**Failed attempts.** With smaller merges, indexing no longer failed on a full disk, and so filled it sooner: a large index is now
compressed. A queued indexing that a reclaim had made needless swallowed the final erase, until the next sweep
(`erasure_is_compacted_although_a_reclaim_has_done_the_queued_indexing`).
A rule that the household must not grow below half of the reserve stopped an erasure for good, because its first step
indexes the household. A model tester of the fixes found that. Without the rule only the leader's disk bounds the steps there.

**Cost.** The household waits longer: about 60 s for the 250 MB of keys (one run, test profile, a loaded machine).
A retirement of a whole range would need no space, but a new operation in every reader of the
log; it was not tried.

**Found later.** [The tail that 0.4.0 left](upgraded-erasure-stalls-on-full-disks.md).
