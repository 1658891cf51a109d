# A queued action overtook its own device's later write under its reads

**Found by** a model tester of the gate.

**Symptom.** An action that listed `rule/` waited on the phone behind an upload. The user saved a rule there, and the action committed.

**Cause.** The writes that precede a request were fixed when it reached the front of the queue.

**Fix.** A submission that is about to leave also waits for the unsent writes of its reads and of its grant. Other later writes do not
delay it. It extends its wait at most 8 times, so that continuous writes cannot hold it for ever; the first put makes it stale.

**Test.** `queued_action_follows_a_later_write_under_its_reads` and `queued_action_follows_a_later_delete_of_its_grant` failed without the
fix. `queued_action_precedes_later_writes_of_other_keys` passes either way.

**Cost.** One scan of the pending writes' keys for a submission that leaves ahead of unsent writes.
