# A write whose device had received the commit set `contested`

**Found by:** a model tester that checked a record of requests.

**Symptom:** A device received a commit, and then edited a conflict under its reads without a token. The action became contested.

**Cause:** `read_position` serves the delete markers and `contested`. For the markers, such a write took the lowest
`read_position` of the item's puts, and that of a named caller with no read took 0.

**Fix:** A write without a token has its replica's cursor, unless `Item::may_hide_delete` finds that a marker may be needed.

**Test:** `edit_of_a_conflict_contests_only_if_its_device_lacked_the_commit` failed before the fix.

**Limits:** A write still contests from the position of its caller's read if that is an outdated token, or if the caller
has not read a delete that may be purged. No format changed.

**Delete markers:** `replication::purged_deletes` runs each trace with and without purges, and requires that a purge hides no
delete on any store. 8,000 seeds passed. It fails if `may_hide_delete` returns false.
