# A shard restore could prefer the survivor with the shorter log

- **Found by:** a model review of restores, as a lead.
- **How it showed:** By reading only. A follower with more committed entries can have applied fewer.
- **Cause:** The survivors were ordered by their applied index.
- **Fix:** They are ordered by the term and the index of their last entry, unless one runs fd4c218, which reports no term.
- **Test:** `survivor_with_the_latest_log_is_selected`, a unit test.
- **Cost:** A node's status has `last_terms`.
