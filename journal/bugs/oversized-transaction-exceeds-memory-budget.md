# An oversized transaction took ten times its size before its refusal

- **Found by:** a model tester of limits.
- **Symptom:** A body of 60 MB added 610 MiB to a daemon.
- **Cause:** Two million writes were parsed before the limit was checked, and a reservation assumed four times the text.
- **Fix:** Parsing stops at the most entries that a list can have. A body of many small objects also reserves 640 bytes for each, from a second budget, so that no request waits for more of the budget that it holds.
- **Siblings:** A group's actions, and an action's reads, dependencies and `fresh_from`.
- **Test:** `oversized_list_is_refused_before_it_is_parsed_whole`, `bodies_of_many_objects_do_not_run_at_once`.
- **Cost:** One valid transaction of 400,000 small writes still takes about 200 MiB, and runs alone.
