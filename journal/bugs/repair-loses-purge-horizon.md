# A put hid a purged delete after a restore and a repair

**Found by** a model that traced simulator failures.

**Symptom.** A restore lost a delete and its purge. After the repair of the only store that had both, a concurrent put showed no conflict.

**Cause.** The damage destroyed the write of the purge horizon. The reupload also stated that the lost log had flagged the writes
which the repair had downloaded from the restored log.

**Fix.** The rebuild keeps the horizon from the state, and the reupload writes it again. It states only the former log's writes as flagged.

**Test.** `a_put_is_flagged_for_a_lost_purged_delete_whichever_page_is_damaged`.

**Cost.** One more document during a repair.
