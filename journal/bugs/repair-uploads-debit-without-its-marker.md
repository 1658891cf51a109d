# A repair uploaded a debit that the guard lacked, if damage had destroyed its marker

**Found by** a model developer, as the remainder of [a fix](crash-or-repair-uploads-unguarded-debit.md).

**Symptom.** A transfer's guard write failed, and damage destroyed the document that records this. The repair synchronized while the
guard was still read-only, so a restored store could spend the amount again. It was shown with stores in one process.

**Cause.** Only that document told a repair about the debit.

**Fix.** If it may be lost, the repair takes the counters from the holder's salvaged writes, and raises the guard before it sends anything.

**Test.** `repair_writes_a_debit_to_the_guard_although_damage_has_destroyed_its_marker` failed before.

**Cost.** Such a repair scans its salvaged writes once more. If they include the holder's counters, it waits while the guard returns an error.
