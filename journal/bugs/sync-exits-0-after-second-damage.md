# `sync` exited 0 after a repair that could not count its losses

**Found by:** a model tester of the clients.

**Symptom:** A store was truncated twice. The sync lost an unsent write and only warned.

**Cause:** The exit code ignored `is_incomplete`.

**Fix:** It exits 1 then. Cost: also if nothing was lost. Not traced: in 1 of the tester's 432 trials, a repair that
lost `repair/salvage` did not set `is_incomplete`.

**Test:** `a_sync_that_cannot_count_its_losses_fails`.
