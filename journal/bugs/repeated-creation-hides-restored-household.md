# A repeated creation during `cluster restore` dropped the household's data

- **Found by:** a model tester of the operator's tools.
- **Symptom:** The restore exited 0, and the household was empty.
- **Cause:** A cluster that awaited its restore served as an empty one, and only a 404 became 503. The restore then kept any household with the same id.
- **Fix:** One state (`archive/awaited_restore.rs`), and one middleware that closes every route that it does not list. `check_serving` closes each shard until its restore. A restore replaces a namesake that has only its creation, and fails at one with writes.
- **Siblings:** Creation by external id, the list, the event feed, tokens, invites, device sessions, `backup`, successors and an explicit bootstrap.
- **Test:** `bootstrapped_cluster_and_successor_serve_no_client_before_their_restore`. `restore_replaces_an_empty_namesake_and_fails_at_one_with_writes`, `route_is_closed_unless_it_is_listed`.
- **Cost:** The event feed is closed until the last shard is restored. Starting empty with a directory that knows of a backup needs `bootstrap --without-restore`.
