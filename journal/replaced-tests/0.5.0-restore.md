# Tests that the fixes of restores have replaced

| Test | Before | Now | Why |
|---|---|---|---|
| `cluster_with_its_own_archive_claims_no_other` | An emptied cluster backed up at once | That is refused. After `bootstrap --without-restore` the test goes on unchanged | A cluster that awaits its restore is closed |
| `repeated_restore_lists_what_the_interrupted_one_skipped` | A third restore listed no skipped household | It still lists the household, and no gap | The household is still missing |
| `test_shard_restore_revives_no_credential_that_the_survivor_has`, a missed `set-auth` | The restore needed `--reset-credentials` | It needs no flag. The same tokens are accepted and refused | The archive has the setting |
| The same, without an archive | The directory's issuer was accepted at once | Both issuers get 401, and the same assertions follow `set-auth` | K43: nothing confirms the directory's copy |
| `test_shard_restore_does_not_revert_a_setting_of_the_admin_api` | It also read `sign-in.json` | Only the statuses | The file is no longer written |
| The record audit | It excused 401 and 404 between a bootstrap and its restore | It excuses neither | That cluster answers 503 |
| `late_start_of_a_restore_replaces_no_later_archive` | An emptied cluster backed up at once | It first runs `bootstrap --without-restore` | A cluster that awaits its restore is closed |
| `test_restore_keeps_the_settings_and_the_writes_that_only_a_device_had`, and the audit's restore with a waiver | JWTs worked at once after `--new-lineage` | They get 401, and the same assertions follow `set-auth` | A passive location may lack a revocation |

`sessions.rs` expected the close reason `Unavailable` for the restarted sessions of an isolated leader, and now expects `NotEvaluated`, which
[replaces it](../bugs/refused-session-drops-webhook.md) there. `full_disk.rs`, which accepts a close or no reply, accepts both reasons.

## Second check

Model-labelled, by a model that did not write the changes. It read the diffs since fcb0fa23.

| Change | Verdict |
|---|---|
| `sessions.rs` | As strict: it requires one exact reason |
| `full_disk.rs` | As strict on its promise, since neither reason confirms the write. It does not check which reason is right |
