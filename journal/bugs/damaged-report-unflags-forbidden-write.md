# A damaged store's report let a forbidden write replace an archived value

**Found by** a model tester of the leads.

**Symptom.** The cloud kept an owner's rule beside a removed watch's overwrite. A restore lost the overwrite and its marker, and damage
destroyed the hub's copy of the marker. After the hub's report the watch's value was the only one.

**Cause.** The authority took each reported write that had a position as checked by the lost log, whose markers the report would bring.

**Fix.** A repair that has lost writes adds the item `\0damaged-report` to its reupload, if a policy or a removal may apply. The authority
then rechecks the uploaded writes against the rules from before the restore that precede them, and adds the missing markers.

**Test.** `forbidden_write_stays_flagged_if_damage_destroys_its_marker`, which failed without the fix.

**Cost.** One system item, which fd4c218 ignores, and up to three scans of the log for such a report.

**Limit.** A rule that no store or log has any longer flags nothing. If the replaced value was itself lost, the restored log's value returns.
