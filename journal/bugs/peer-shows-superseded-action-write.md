# Peers diverged on a write that superseded an undownloaded commit

**Found by** two model testers, of the gate's fixes and of convergence. No release had it.

**Symptom.** A phone overwrote its action's key ahead of the download. A hub got that write first and the action's later, and showed a
conflict that no other peer had, after any number of syncs. After unrelated damage, a repair reported the intact write as lost, and
saved it and its successors again, which revived a deleted item as a conflict.

**Cause.** Since fe1a814d a pending write could supersede a version that its store lacked. Relays, repairs and restores all assume that
a superseded version comes first.

**Fix.** That part of fe1a814d is undone, because no change reaches a relay that runs fd4c218. Its
[other part](refused-predecessors-hide-commit.md) supersedes only versions that are present, and stays.

**Test.** `peers_converge_on_a_write_that_precedes_the_download_of_its_callers_commit` failed before.

**Cost.** [A false conflict](../write-before-the-download.md) is open again.
