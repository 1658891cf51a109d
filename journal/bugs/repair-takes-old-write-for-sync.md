# A repair took a peer's older upload for its next sync

- **Found by:** a model tester of the core.
- **Symptom:** after a peer sync that was cut during its download, a repair uploaded a write without the damaged one before it, which that peer had.
- **Cause:** any write of a device that the damaged store had not seen ended the wait for it. A peer may have uploaded it before it received the lost write.
- **Fix:** a device that may have received another device's pending write must also answer this repair's own request, or save a put whose
  read follows that request. A waiting repair answers requests too.
- **Tests:** `a_write_that_a_peer_uploaded_before_it_received_the_damaged_one_does_not_end_the_wait`.
  `two_damaged_peers_that_wait_for_each_other_both_finish` checks that the wait ends.
- **Cost:** a peer that has lost the write too must sync after the repair's first sync.
- **Later fix:** [a copy of the peer's store](peer-copy-ends-repair-wait.md).
