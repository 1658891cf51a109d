# A restored store showed a pending webhook as `unknown`

**Found by:** a model tester of the core.

**Symptom:** Offline, the store showed `unknown` for a gated commit and accepted the report `failed`. The webhook was sent afterwards. `action refund` failed there although the gate had the record.

**Cause:** Without the action's content, the fingerprint of a gated commit could not be told from that of a local one, whose effect has ended.

**Fix:** That fingerprint inverts the hash of the request id. Until a sync delivers the record or shows that it is lost, the commit has no outcome and a report is an error. A refund synchronizes first.

**Test:** `commit_has_no_outcome_and_accepts_no_report_until_its_record_arrives`.

**Cost:** Such a commit accepts no report offline. A node of fd4c218 does not find the duplicate record of a gated commit that both the cloud and the store have lost.
