# Tests replaced for the status during a repair

| Test | Change |
|---|---|
| `an_own_write_waits_for_its_damaged_dependency_and_the_error_names_the_device`, `without_a_record_of_the_recipients_only_an_original_store_or_a_removal_ends_the_wait` | They read the awaited devices from the error of `get_status`, which now succeeds. They assert the same text in the guard's `problem`, which `status` shows |

## Second check

Model-labelled, by a model that did not write the changes. It read the diffs.

| Change | Verdict |
|---|---|
| Both tests | As strict: the same text, from the call that `status` uses. The simulator [still read the former error](../bugs/simulator-misses-awaited-device.md), which is corrected |
