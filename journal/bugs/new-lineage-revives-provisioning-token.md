# A new lineage accepted a provisioning token that 0.4.0 had revoked

- **Found by:** a model tester of restores.
- **Symptom:** `restore --new-lineage` from an outdated directory accepted its provisioning token, although the location listed only a later one.
- **Cause:** The token was dropped only if the location listed it as retired, which 0.4.0 did not record.
- **Fix:** A token from before 0.5.0 is dropped if the location has others. `--reset-credentials` keeps it if the location is from before 0.5.0 too.
- **Siblings:** Restores with gaps, and shard restores, which have no test of their own.
- **Remains:** A shard restore with `--reset-credentials` sets the directory's provisioning token without this check.
- **Test:** `new_lineage_drops_an_untracked_provisioning_token_if_the_location_has_another`.
