# `verify-backup` reported damage beside `backup --keep`

- **Found by:** a model review of the archive.
- **How it showed:** The verification named a manifest that the prune had just deleted.
- **Cause:** It chose its manifest once.
- **Fix:** A shard's verification that fails starts again if the list of backups has changed meanwhile, at most 8 times.
- **Test:** `a_prune_at_any_step_of_a_verification_is_no_damage` failed before the fix.
- **Cost:** One listing for each shard.
