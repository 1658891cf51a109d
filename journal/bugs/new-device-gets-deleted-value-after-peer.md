# A new device received deleted values after a sync with a lagging peer

- **Found by:** a model tester of the clients.
- **How it showed:** A new member's first sync was with a hub that had been offline. Its next sync, with the cloud, delivered a
  value that had been deleted before it joined.
- **Cause:** A sender took a receiver for new only at cursor 0.
- **Fix:** A receiver is new while its cursor precedes its device record. A peer that lists devices but not the receiver has only
  writes from before the enrollment, and filters too.
- **Test:** `a_new_replica_that_began_with_a_lagging_peer_receives_no_value_that_was_superseded_before_it_enrolled`, which failed
  without the fix. It has no peer that lacks the device record.
- **Cost:** One item lookup for each session that is behind.
