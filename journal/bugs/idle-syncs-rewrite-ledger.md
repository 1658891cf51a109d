# Each idle sync moved a recall if the targets exceeded the unspent limit

**Found by.** A model tester of the core.

**Symptom.** Every sync rewrote the ledger, and the shares stayed 0, 300 and 300 where 200 each were due.

**Cause.** A connected holder could keep more than the fair target to which it was recalled while disconnected.

**Fix.** A holder is granted and keeps at most its fair target, connected or not.

**Test.** `shares_converge_if_their_targets_exceed_the_unspent_limit` failed without the fix. The script passes.

**Cost.** The scaled target of an absent device stays in the free pool.
