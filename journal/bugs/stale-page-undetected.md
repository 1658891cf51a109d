# One outdated page of `store.sqlite` hid a rule, and the gate committed on that read

- **Found by:** a model tester of clients.
- **Symptom:** with one page at its previous content, `list` omitted an item with exit 0, or failed with "a sync repairs it" for good.
- **Cause:** a page's checksum covers its content and number, and nothing tied it to a commit. Only a failed checksum led to a rebuild.
- **Fix:** `store.pages` has a hash of each written page, and every read compares it. The salvage takes an outdated page for destroyed,
  except for its writes that are still pending. A transaction that fails on intact pages also marks the store for a rebuild.
- **Tests:** `an_outdated_page_changes_no_answer_and_is_repaired`, `an_outdated_page_without_an_entry_is_repaired_once_a_read_has_failed`.
  `a_damaged_page_table_or_that_of_another_state_is_no_damage` checks for false alarms.
- **Cost:** one more disk sync for each checkpoint, and 0.1% of the database in memory and on disk. fd4c218 ignores the new file, and the
  new flag in `store.lock`.
- **Not covered:** a page that fd4c218 or a rebuild wrote last has no hash, and neither has any page once the table is lost too.
