# Second check of the tests of backups, and of the checker's exemptions for copies

Each verdict is model-labelled, by a model that did not write the change. The second table is from reading alone.

| Test | Verdict |
|---|---|
| `an_incomplete_or_damaged_backup_is_refused` | As strict. It truncates the pack and the index in place of two data objects. `packs.rs` covers damage inside a pack |
| `an_interrupted_restore_serves_nothing_and_can_be_repeated` | As strict. Twice the data keeps its bound of over 9 entries, which are now batched. Its name says more than it asserts, as before: it checks the shard's phase |
| `creation_does_not_replace_a_skipped_household` | As strict: the same assertions. The truncation always spares the directory, whose suffix is 0 and so starts the pack |
| `BackloggedBackend` in the API's budget test | As strict. It answers the new request with no actions, and no assertion changed |
| The node of the backup tests | As strict. Every step must apply. It checks that a household is hidden once per entry, because one entry's steps are atomic |
| The reproduction `damaged-object-blocks-restore-forever` | The script was wrong: the last bit of a pack belongs to either household, and the restore skips only that one. It now flips the middle bit |
| `check_feed` in the simulator | Stricter, and not checked by a second model: the events must lead to the listed status, also for a removed device |

| Test or check | Verdict | What it could hide |
|---|---|---|
| `only_the_original_sends_an_expired_action` | Stricter: the copy must still end with `expired`, and it adds the cancellation. It follows the documented rule that a copy never sends such an action | Nothing. Without its original, the copy's action now stays held until it is cancelled |
| A waived commit runs once on each copy | **Looser**, by the documented effect of an override. A test rejects three neighbours | It bounds the total and not each store, so two runs on one store pass if a copy has none |
| A copy's link counts for a restored store's action | **Looser**, by a documented rule, with two tests | Once such a copy exists, the action need not follow the original's later writes, even if the original sent it |
| `may_follow_end_of_watch` | **Looser**, by a documented limit. A test rejects three neighbours | It does not require that the copy synchronized, so a watch that ends too early passes for such a write |
| `check_outcomes` | Stricter: one action in place of a device | The condition is read from the product's store |
| `remove_awaited_device` | Stricter: it adds a condition | Only seeds cover it |
| `Registers::is_offline_action_write` | Stricter: it adds a condition, with a test | Nothing new |
| `RepairRestarts` | Stricter: it excludes intact writes, other stores and completed repairs | Nothing new |
| `record_lost_write_versions` | Stricter: it adds a filter, with a test | Nothing new |
| `Losses::is_key_affected` | Stricter: it exempts fewer writes, with a test | Nothing new |
