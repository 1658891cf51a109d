# Slow exports and imports bypassed the daemon's memory budget

- **Found by:** a model tester of the service interfaces.
- **Symptom:** Eighty slow exports added 800 MiB, and eighty slow imports 328 MiB.
- **Cause:** Each had a spool with 4 MiB in memory, and an export also its snapshot's read-ahead. Only the connection limit bounded them.
- **Fix:** Their spools keep 64 KiB in memory. Four exports read at once, and 128 transfers are open.
- **Siblings:** An import in UTF-16 has a second spool.
- **Test:** `stalled_transfers_take_little_of_a_daemons_memory`.
- **Cost:** With under 64 MiB of free disk, four slow exports make a fifth get 503.
