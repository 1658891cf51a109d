# A household's allowance was used up before a shortage of bytes began

**Found by:** a model tester of the fix of `exhausted-inodes-stop-cluster.md`, which caused it.

**Symptom:** Its first put in the shortage got 507.

**Cause:** The limit on creations travelled as a huge allowance of bytes, to reuse the gossip of allowances. So growth
was counted meanwhile.

**Fix:** It is a flag of the leader's own node, and no allowance. A follower with fewer inodes than its leaders is
protected only by the reserve itself.

**Siblings:** As `creation-limit-prevents-witnesses.md`.

**Test:** `a_shortage_of_inodes_counts_as_one_of_bytes_only_below_their_reserve`, and the script.
