# Replaced tests: protocols, imports and new devices

| Test | Change | Verdict |
|---|---|---|
| `change_is_sent_without_its_id_to_an_authority_that_lacks_the_extension` | Removed | Right: no authority lacks the extension |
| `write_with_lesser_rights_has_another_actor_than_the_pending_put_that_it_replaces` | Removed | Right: only a relay of 0.2.0 needed the second actor. The next row covers today's relay |
| `merged_transactions_keep_each_writes_rights_and_the_value_that_the_model_replaced` | Its relay synchronized first | It was looser, because a peer merges transactions only for a new device. A third case has a new relay and a model's put |
| `recorded_session_uploads_its_write`, the `.frames` fixtures | Removed | Right: frames are not stored data. The stored devices of three releases still upload their write |
| `version_1_session_is_refused_and_its_write_is_uploaded_after_the_upgrade` | Replaced | Stricter: three releases, both versions in the log, and the raised format |
| The handshake's and the peer's version tests | Replaced | Stricter: older and newer versions, with the message |
| `value_that_a_removed_device_deleted_survives_if_only_a_new_device_uploads_both_writes` | Replaced by two | As strict: a relay keeps the survival check. A new device is refused, is unchanged, and gets no value after the hub's upload |
| `the_versions_of_an_imported_conflict_replicate_together` | Expects `[13, 2]` | Follows from the change: the same 15 writes, split only at the size limit |
| `value_that_a_forbidden_write_replaced_survives_a_relay_that_withholds_it` | Builds the copy by hand | As strict for the reader, which stored data needs. The writer is gone |
| The simulator accepts the refusal of a new device | Added | It does not check that the device is new: the relay test above does. In seeds 91,000 to 91,059 it fell on 1 of 112 peer sessions |
| The scripts `peer-sends-deleted-value` and `compacted-log-end-restarts-chunk` | Deleted | Right: each has a Rust test |
| The scripts `fd4c218-voter-awaits-dead-node`, `large-backlog-refuses-fd4c218-device`, `fd4c218-peer-contests-received-commit`, `fd4c218-feed-misses-retired-repetition`, `undo-on-fd4c218-device-keeps-conflict`, `fd4c218-copy-cancels-action-at-gate`, `added-shard-stalls-rolling-upgrade` and `fd4c218-relay-drops-replaced-value` | Deleted | Right: each needs a session between two releases, which `upgrade.py` shows to be refused |
