# A page of `action/list` had no size limit

- **Found by:** a model tester of limits.
- **Symptom:** Pages had 94 MiB, and eight of them added 1,514 MiB.
- **Cause:** `query_actions` counted only entries.
- **Fix:** A page with a `limit` also ends at 4 MiB of results, keys and versions.
- **Siblings:** The daemon and the bindings use the same function. `list_actions_page` has no `next_page`, so it joins pages. The daemon's `action/changes` has no pages, and is only counted at its real size.
- **Test:** `pages_of_actions_end_at_their_size_and_omit_none`.
