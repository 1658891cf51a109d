# Tests that the synced reads of the commands replaced

| Test | Why | Now |
|---|---|---|
| `a_get_command_syncs_nothing_and_a_put_command_seven_times` | A `get` that changes `command-reads.sqlite` [syncs it](../bugs/lost-command-read-allows-overwrite.md) | `a_repeated_get_command_syncs_nothing_and_a_put_command_seven_times` requires exactly 6 syncs of the first `get`, and none of the second |
