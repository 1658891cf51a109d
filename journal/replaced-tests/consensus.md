# Replaced tests: consensus

| Test | Change | Verdict |
|---|---|---|
| `peer_of_protocol_2_gets_no_frame_or_change_that_it_cannot_decode`, `voters_register_with_a_metadata_leader_of_protocol_2`, `new_cluster_keeps_its_members_of_protocol_2` | Removed | Follows from the change: 0.4.0 refuses a peer of protocol 2, and the code that they covered is deleted. The tests of that release's stored maps remain. |
| `survivor_with_the_latest_log_is_selected` | The case without a `last_term` is removed | Follows: only a node of an earlier release omitted it, and the field is no longer optional. The other two cases are unchanged. |
| `format_1_is_stable` | Now `records_of_formats_1_and_2_are_decoded` and `format_3_is_stable` | Was looser: the old bytes are still decoded, but nothing pinned the header that is written. `format_3_is_stable` now does, with the old bytes. |
| `restart_with_a_dead_node_stalls_until_the_disk_is_confirmed` | Renamed, and restarts after 500 ms instead of 1,000 | Follows: at 1,000 ms the demotion starts, which removes the stall. Every assertion is unchanged, and `old_or_empty_disk_does_not_vote_before_every_witness_has_answered` covers the time after it. |
| `member_that_missed_the_upgrade_is_refused_without_the_cluster_id` | A message filter keeps the disk unmarked, instead of protocol 2 | As strict: all three cluster ids remain, now with the current protocol, which had only one. |
| `lost_zone_needs_no_command_and_a_restart_meanwhile_needs_confirm_disk` | Renamed, and has two outages | It expected a stall after any restart, and failed whenever the demotions came first. Now a restart after them must need no command, and one at the moment of the loss has the old assertions. |
| `restart-beside-dead-node-stalls.py` | Deleted | It restarted a node within milliseconds of another's death. That stall is the [fault model](../../docs/guarantees.md#fault-model), and `restart_before_the_demotion_of_a_dead_node_stalls_until_the_disk_is_confirmed` asserts it. |
