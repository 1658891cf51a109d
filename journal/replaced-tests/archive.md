# Tests that the archive register replaced

Each verdict is model-labelled, and comes from a second check of the change.

| Test | Verdict |
|---|---|
| `outdated_locations`, `second_locations` | Looser, now strict. `passive_locations` had each refusal, but no result after the waiver. A copy, a second location, a stopped archive and a damaged register now have theirs |
| `household_that_an_earlier_restore_left_behind…`, `restore_that_is_refused_for_a_gap…` | Dropped although their rule remains. `archive_that_returns_after_a_waiver…` has both again |
| `restore_records`, the dismissals of `replaced_clusters`, `cluster_answers_pings_at_a_second_location`, `a_silent_store_is_another_location` | Their mechanisms are gone. `lineages` and the simulator's traces check what they protected: an earlier cluster reaches neither the service nor a webhook target |
| `missed_archives`, `shard_restore_continues_at_the_location_whose_move…` | As strict. `survivors` has the refusal and the result for a missed start, move, stop and waiver |
| `replaced_cluster_does_not_send_a_webhook_that_it_had_archived` | As strict in `replaced_clusters`. Its continuation by `stop-archive` is a documented removal |
| 15 scripts of known issues | Each was a refusal or an inference that is gone, or has a test in `passive_locations`, `lineages`, `survivors` or `confirmed_changes`. Judged by name against those tests |
| The outage tests that expect 503 | Stricter: they also check that a known outage stores nothing |
| `webhook_waits_until_the_archive_is_written_again` | Follows from the change. `lineages` has the stop, which now ends the webhook as `unknown` |
| The backup model's retry with `allow_gaps` | Looser, now strict. No seed reached the retry, which is removed |
| `deletion_during_an_outage…` | Looser, now strict. The household's restore is refused, and succeeds with `--allow-gaps` |
| The 0.2.0 fixture without `snapshot_count` | Follows from the change: a copy is passive. Its items are still compared, and `archive-upgrade.py` checks `snapshot_count` 0 with the released programs |
| `paused_steps` fetches a tag first | As strict. Both copies of the request still reach the handler |
| `restore_refuses_a_single_node_whose_files_have_a_replaced_token` | As strict. It expects the same four refusals, on nodes that the restore bootstraps |
