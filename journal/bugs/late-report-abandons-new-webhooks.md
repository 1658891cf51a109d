# A store's late report dropped the webhooks that were committed after the hold

**Found by.** A model tester of the operator's tools, on real processes.

**Symptom.** A restore lost a webhook's commit, and the operator overrode the hold. A new webhook committed and waited. When
the store reported, the new one became `unknown`, was never sent, and stayed charged.

**Cause.** An upload of the outbox item ended every entry of the merged outbox.

**Fix.** It ends only the entries of the uploaded versions.

**Test.** `late_report_ends_only_the_webhooks_of_the_lost_log`, which failed without the fix. The tester's script passes.

**Cost.** None.
