# A partitioned shard was restored and served without the archived settings

- **Found by:** a model tester of the operator's tools.
- **Symptom:** A paused outbox sent a webhook.
- **Cause:** A shard served under any map that had the restore's claim, and the settings followed 3 s later.
- **Fix:** `check_serving` keeps a restored shard closed until its leader's map records the inherited settings.
- **Siblings:** Escrow, sign-in, drills, and a follower with an earlier map that becomes the leader.
- **Test:** `restored_shard_does_not_serve_before_the_settings_are_restored`.
- **Cost:** A request to a restored shard decodes the archive's setting once more. It was not timed.
