# A node at the inode limit for creations hosted no witness

**Found by:** a model tester of the fix of `exhausted-inodes-stop-cluster.md`, which caused it.

**Symptom:** A second stop during an outage stalled shards.

**Cause:** The limit on creations travelled as a huge allowance of bytes, to reuse the gossip of allowances. Consensus
takes any allowance for a shortage.

**Fix:** It is a flag of the leader's own node, and no allowance. A follower with fewer inodes than its leaders is
protected only by the reserve itself.

**Siblings:** Offers and expiries of snapshots, and the pacing of erasures.

**Test:** `a_shortage_of_inodes_counts_as_one_of_bytes_only_below_their_reserve`, and the script.
