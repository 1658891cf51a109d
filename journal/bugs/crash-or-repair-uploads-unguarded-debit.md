# A debit that the guard lacked was uploaded after a crash, or by a repair

**Found by** a model developer, as the remainder of [a fix](unguarded-transfer-is-uploaded.md).

**Symptom.** A transfer reached other replicas although the guard lacked it, so a restored store could spend the amount again. It took a crash
between the two writes and then a guard that could not be opened, or a repair.

**Cause.** The store recorded the debit as unguarded only after the write had failed. A repair skipped the check, because it cannot load the actions.

**Fix.** The transaction of each debit has that record, with the counters, and the write of the guard deletes it. A repair copies it to the
guard before it sends anything.

**Test.** `debit_of_a_process_that_ended_before_its_guard_write_is_not_uploaded_without_the_guard` and
`repair_writes_a_missing_debit_to_the_guard_before_it_sends_anything` failed before the fix.

**Cost.** One more commit of the store for each spend, release or transfer. A store whose guard is absent
[needs a waiver](../copied-guards.md#an-interrupted-spend-whose-guard-is-missing). Damage to the record needed [another fix](repair-uploads-debit-without-its-marker.md).
