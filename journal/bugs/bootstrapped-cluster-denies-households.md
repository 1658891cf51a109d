# Between `cluster bootstrap` and the restore, households were not found (K41)

- **Found by:** a model audit.
- **Symptom:** Status 404 for an existing household.
- **Cause:** Nothing told the emptied cluster from a new one.
- **Fix:** `bootstrap` and `cluster up` announce a restore if the cluster directory has `archive.json` or is a successor. `recover-directory` writes `archive.json`.
- **Siblings:** As in [repeated-creation-hides-restored-household](repeated-creation-hides-restored-household.md).
- **Test:** `bootstrapped_cluster_and_successor_serve_no_client_before_their_restore`.
- **Limit:** A copy of the directory without `archive.json` cannot know. The restore then meets namesakes by its own rule.
