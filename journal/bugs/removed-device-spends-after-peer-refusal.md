# A device kept spending after a peer reported its removal

**Found by:** a model tester of the clients.

**Symptom:** `sync --peer` printed the removal, and the next escrow action committed.

**Cause:** Only the cloud's close reason was stored.

**Fix:** The store records a peer's refusal too. The cloud's next welcome clears it, because a restore may have lost the
removal.

**Test:** `device_that_a_peer_has_refused_spends_nothing_unless_the_cloud_accepts_it_again` in
`crates/homestate/tests/actions`. It failed before the fix.
