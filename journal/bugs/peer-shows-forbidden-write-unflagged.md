# A device with the policy showed a peer's forbidden write unflagged (K131)

**Found by** a model tester of the known issues.

**Symptom.** A local action committed on a rule that a member had replaced without the right.

**Cause.** Only the cloud checked a received write.

**Fix.** A device checks each relayed write against its policy. What a forbidden one supersedes stays visible, and a new item gets the
local delete marker.

**Siblings.** Puts, deletes, pending predecessors and leaves. Only the cloud flags a write that arrived before the policy, its own device's
write, a removed device's, and one that only a model's rights forbid.

**Test.** `a_peers_write_that_the_policy_forbids_is_a_conflict`.

**Cost.** One read of the policy for each relayed batch.

**Found later** by a model tester of the fixes. A peer's erasure of the replaced value removed the flag, which is fixed
(`a_forbidden_put_stays_flagged_when_a_peer_brings_the_erasure_of_what_it_replaced`). The cloud also
[undid an offline resolution](resolved-peer-conflict-returns.md).
