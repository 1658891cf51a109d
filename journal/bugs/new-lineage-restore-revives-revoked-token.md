# `restore --new-lineage` revived a provisioning token and a JWT issuer

- **Found by:** a model tester of the fixes of restores.
- **Symptom:** The revoked token created households, and the directory's got 401.
- **Cause:** A whole restore trusted a passive location's settings.
- **Fix:** It applies the [rule of a shard restore without an archive](shard-restore-without-archive-revives-issuer.md) before any shard serves.
- **Siblings:** Lost settings with `--allow-gaps`. A drill keeps the settings, and serves no device.
- **Test:** `restore_with_a_waiver_accepts_no_jwt_and_only_the_provisioning_token_of_the_directory`.
- **Cost:** The operator repeats `set-auth`.
