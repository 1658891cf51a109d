# Tests that the fixes of Overwrites have changed

An anonymous client of a daemon has [no versions of its own](../write-basis.md), so its second put of a key gets 409.

| Test or script | Change |
|---|---|
| `an_anonymous_client_does_not_overwrite_a_command_or_a_named_caller_of_its_daemon`, now `an_anonymous_client_replaces_no_value_of_its_daemon_without_a_token_or_overwrite` | It asserts the 409 of the second put, that nothing changed, and the result with `overwrite` |
| `the_daemon_refuses_an_import_that_overwrites_and_the_import_command_does_not` | The repeated import expects 409 |
| `the_daemon_refuses_an_unread_overwrite_and_the_put_command_does_not`, `retried_write_is_stored_once_by_any_node_and_by_the_daemon` | The client sends `Homestate-Session`. No assertion changed |
| `one_callers_read_never_changes_anothers_write`, `a_held_action_without_a_caller_keeps_the_writes_of_earlier_held_actions`, `a_put_that_is_retried_on_a_restored_store_is_stored_once`, `check_paged_list` | The anonymous writes of the setup have `overwrite`. No assertion changed |
| The scripts `device/compaction-drops-transaction-boundary`, `leads/last-commit-lost-without-report`, `known/missing-wal-and-lock-hide-a-loss`, `known/offline-history-exceeds-state` | The same |
| `device_of_an_earlier_release_is_refused_and_uploads_after_its_upgrade`, and the protocol test of `peers.rs` | They expect protocol version 4 |
