# A restore held every key of a household in its leader's memory

- **Found by:** a model tester of the operator's tools.
- **Symptom:** Restoring 4 million small items took the leader to 2,144 MiB.
- **Cause:** `compact_tail` found the live writes with a hash table of every key, at 470 bytes each.
- **Fix:** It uses the export's external sort. If the disk has no room for that, the tail is restored with its overwritten writes.
- **Siblings:** A backup's copy of a damaged household uses the same function, and fails without room.
- **Test:** `restore_of_a_long_tail_holds_no_table_of_every_key`.
- **Cost:** Above 16 MiB the keys need temporary disk space. Resolving `supersedes` by version alone would need none, and was rejected on paper: a write that names another key's version would then drop a live value.
