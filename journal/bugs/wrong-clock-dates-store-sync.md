# A wrong wall clock dated the peer sync of a coexisting store

- **Found by:** a model review of the code.
- **How it showed:** A device had a store and its copy. One rebooted with a clock that was a year slow, and synchronized with a peer. The
  other replaced it as idle, and `fresh_from` committed without it. With a fast clock, a discarded store never became idle.
- **Cause:** Without a reading of the authority's clock in this boot, `record_store_sync` recorded the wall clock.
- **Fix:** That time is at least the last reading and every sync time of the device's stores. At each new reading, a store lowers another
  store's time that is over 12 hours ahead.
- **Tests:** `store_with_a_slow_wall_clock_is_awaited_after_a_peer_sync` and
  `store_with_a_fast_wall_clock_becomes_idle_after_its_last_peer_sync` failed without the fix.
- **Cost:** One more listing for each reading. The 8 days of a store with a fast clock start at that correction.
