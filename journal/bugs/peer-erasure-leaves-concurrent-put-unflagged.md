# A put beside an erasure from a peer was not flagged

**Found by** a model tester of sync and scopes.

**Symptom.** A local action committed on the put, and after a second put the cloud never flagged it.

**Cause.** A device predicted the cloud's delete marker only for the purge horizon. Its next put then claimed to have read the head.

**Fix.** Wherever a pending put enters the index, the device checks it against the erasures, and shows the marker. A later put that
has not read that keeps the old read position.

**Siblings.** Relayed puts, leaves, and puts with an older key or list token take the same path. A put that 0.4.0 has stored is flagged at
the next catch-up or upload.

**Test.** `a_put_is_flagged_beside_an_erasure_from_a_peer_and_stays_so`.

**Cost.** One lookup per transaction with a put from below the compaction horizon.
