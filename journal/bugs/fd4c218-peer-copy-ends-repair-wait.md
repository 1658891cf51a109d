# A copy of an fd4c218 peer's store ended a repair's wait

- **Found by:** the model that fixed [peer-copy-ends-repair-wait](peer-copy-ends-repair-wait.md), as a remainder.
- **Symptom:** after a sync and a put of the copy, a repair uploaded a write without the damaged one before it, which the original had.
- **Cause:** fd4c218 names no holder to a peer, so any store of its device answered.
- **Fix:** no answer counts for a peer that named no holder. The wait ends when the write arrives or the device is removed.
- **Test:** `a_peer_that_named_no_holder_is_awaited_until_it_delivers_or_is_removed` failed without the fix.
- **Cost:** if that peer lacks the write, as after an interrupted transfer, its device must be removed.
- **Rejected:** identifying it by the holders that the cloud has seen. The original may not have synchronized since the cloud's upgrade.
