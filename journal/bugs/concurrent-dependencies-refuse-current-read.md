# Two concurrent dependencies made a current read stale

**Found by** simulator seed 2700002033.

**Symptom.** After a compaction, a dependent was refused with `stale_read` although only its dependencies had written the key.

**Cause.** A scheduled dependency superseded nothing, because another had replaced the read's versions first. The gate took that for a sign of a purged delete.

**Fix.** A read's versions count as gone only if no live version descends from one of them, as the dependencies' records show.

**Test.** `dependency_that_replaces_nothing_beside_a_successor_of_the_read_hides_no_change`, which also has the purged delete.
