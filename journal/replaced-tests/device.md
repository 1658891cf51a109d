# Changed tests of the device's store

| Test | Verdict |
|---|---|
| `an_unreadable_confirmed_frame_is_damage` | Its read error had moved 24 bytes, past the WAL's end marker, which was as strict. The marker is removed, and the test is the original again |
| `damaged_wal_is_reported_after_a_power_loss_without_the_lock_file`, formerly `truncated_wal_…` | Stricter: it keeps both cases, and adds a zeroed, a flipped and a missing WAL. It lacked an older WAL, [which went undetected](../device-syncs.md#the-third-sync), and now has that case |
| `a_write_without_changes_fails_until_the_loaded_record_is_synced` | As strict. Its lock file is a FIFO of its own instead of `/dev/zero`, whose lock all processes share. The retry still meets a file that accepts writes and fails syncs |
| `an_open_store_syncs_three_times_for_a_put_and_four_times_before_an_escrow_effect`, formerly `…twice…three_times…` | Still exact counts. Each commit has one more sync, which restores the detection above |
