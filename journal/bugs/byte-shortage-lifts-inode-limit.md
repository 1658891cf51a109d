# A shortage of bytes lifted the inode limit for creations

**Found by:** a model tester of the fix of `exhausted-inodes-stop-cluster.md`, which caused it.

**Symptom:** Creations passed, and the inodes ran out.

**Cause:** The limit on creations travelled as a huge allowance of bytes, to reuse the gossip of allowances. A real
allowance replaced it.

**Fix:** It is a flag of the leader's own node, and no allowance. A follower with fewer inodes than its leaders is
protected only by the reserve itself.

**Siblings:** A smaller allowance of another voter.

**Test:** `a_shortage_of_inodes_counts_as_one_of_bytes_only_below_their_reserve`, and the script.
