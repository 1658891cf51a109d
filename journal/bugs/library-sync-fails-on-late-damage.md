# The library's sync failed with "a sync repairs it"

**Found by:** a model auditor of devices, in 2 of 609 trials. It was K44.

**Symptom:** A sync that was the first to read a damaged page returned `Damaged`. Only the command line and the daemon repeated it.

**Cause:** A repair starts with a session, and the sync reads the store after its session too.

**Fix:** The library repeats such a sync once, within its timeout.

**Test:** `one_sync_succeeds_whichever_page_is_damaged` in `crates/homestate/tests/peers.rs` damages each page in turn. It failed before
the fix. It syncs with a peer; a sync with the cloud uses the same function.
