# Second check of the changed tests of the commands, MCP and cluster time

The verdicts are model-labelled, against 0.3.0.

| Test | Change | Verdict |
|---|---|---|
| `conflict_blocks_actions_until_the_model_resolves_it`, `write_under_a_recalled_prefix_does_not_overwrite_an_unseen_insert` | `--allow-write=rule/` | Follows from the protection of `required_reads`. Same assertions |
| `writes_have_a_members_rights_and_never_create_a_grant` | `overwrite` | As strict: without it the expected error would have another cause |
| `each_session_supersedes_only_what_it_recalled`, `a_recall_that_is_delivered_after_an_own_write_keeps_that_write`, `remember_is_no_read_of_the_versions_that_it_keeps` | `overwrite` on the write that has no read | As strict: it selects the earlier behaviour |
| `the_gate_refuses_a_write_that_only_its_policy_forbids_the_model` | Recalls first, with one session for each action | As strict: the same refusals and reasons |
| `the_cloud_flags_a_saved_write_…`, `an_owners_delete_between_two_forbidden_writes_…` | `overwrite`, or a recall | As strict |
| `merged_transactions_…` | `overwrite`, and the relay synchronizes first | Follows from a peer's refusal of a new device. Same assertions |
| `a_held_action_supersedes_only_the_held_writes_of_its_own_session` | Starts from an absent key | Follows from the refusal of an unrecalled value, which `an_unrecalled_value_is_replaced_only_with_overwrite` asserts |
| `write_past_the_quota_is_refused_and_deletes_make_room` | `overwrite` | As strict |
| The unit tests of `exec.rs` | Moved to `end_to_end/handlers.rs` | All 26 cases remain, on the real program. The unread input is 100 kB and not 1 MiB, and still exceeds a pipe |
| `a_commands_effect_is_not_unknown_within_its_exec_timeout` | Took the router's timeout as a constant | Was looser. `the_effect_stream_waits_for_the_start_and_the_exit_of_a_handler` checks the derivation again |
| `import_keeps_the_text_of_a_json_value_…` | An array is imported | Follows from the documented change, and checks the imported value |
| The consensus tests of `clock.rs`, two of `procedures/clocks.rs`, and one export test | `max_downtime_ms` is raised | As strict: 35 days was the earlier constant, and the export test's 4 hours cover its downtime. Three new tests cover the default |
| The scripts `all-clocks-ahead-renew-budget` and `cut-off-empty-nodes-form-cluster` | Became Rust tests | Both scripts of 0.3.0 pass unchanged |
