# A repeated creation replaced a household that a restore had skipped

- **Found by:** a model tester of backups.
- **How it showed:** The creation made an empty household with the same id, and `restore --household` then found only that.
- **Cause:** The external id still named the household, which had left no trace. So it passed for an unfinished creation.
- **Fix:** A skipped household keeps a hidden, empty log, as after an interrupted restore. A creation of such a household
  fails with 409 until it is restored or deleted. A tombstone would have told its devices that it was deleted.
- **Test:** `creation_does_not_replace_a_skipped_household`.
- **Cost:** One Raft entry and one file for each skipped household. Each backup of its shard lists it in one more data object,
  which fd4c218 ignores and may prune.
- **First attempt:** It had no such object, so a second restore of the cluster forgot the household.
