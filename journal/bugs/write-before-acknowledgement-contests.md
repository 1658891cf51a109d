# A write directly after a peer's delivery contested the delivered commit

**Found by** a model tester of the gate's fixes.

**Symptom.** A hub's client wrote under a local commit's reads as soon as a peer had delivered it. That set `contested` in 97 of 100 rounds.

**Cause.** The [acknowledgement](peer-write-after-commit-contests.md) was a later transaction, so a write could precede it.

**Fix.** The transaction that stores the delivery writes it. The later step remains for what arrived during a repair or a reupload.

**Test.** `commit_from_a_peer_is_acknowledged_in_the_transaction_that_stores_it` failed before the fix.

**Cost.** One more scan of the delivered writes' headers.
