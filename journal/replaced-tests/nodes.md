# Second check of the tests of dense nodes and of a device's disk syncs

Each verdict is model-labelled, by a model that did not write the change. It read the tests and the code that they cover.

| Test | Verdict | What it could hide |
|---|---|---|
| `a_damaged_or_newer_catalog_is_refused_and_no_data_is_deleted` | As strict. Version 3 is now the current catalog, so the test writes 4, and it keeps every assertion | Nothing |
| `survivor_with_the_latest_log_is_selected` | As strict. Its input has two more required fields, which the selection does not read | Nothing |
| `an_unreadable_confirmed_frame_is_damage` | As strict. The fault is still at the last byte of the last frame, which the 24 bytes of the end marker now follow | Nothing that it found before. It does not cover an unreadable end marker |
| `damaged_wal_is_reported_after_a_power_loss_without_the_lock_file`, formerly `truncated_wal_…` | Stricter: it keeps both cases, and adds a zeroed, a flipped and a missing WAL | An older copy of the WAL with its own marker. The old test lacked that case too, but the store then detected it, and now it is a [documented limit](../../docs/integrity.md) |

The commits "Sync a device's commit twice, and an open not at all" and "Release the lock file's mutex before a failed record is rewritten" change no test.
