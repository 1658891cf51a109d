# A report's merge took a round for each short read

**Found by** simulator seeds 3100014740 and 2630004895 (K90).

**Symptom.** With the smallest sizes, a hold had not ended after 120 s. Each of three merges took about 40 s.

**Cause.** A step of each scan made one read of the log. The storage may return less than the step's 1 MiB, in these seeds one record, so each
record cost a round of the consensus.

**Fix.** `read_step_records` reads until the step is full. A step is at most as large as a round, so the simulator still runs scans of many steps.

**Siblings.** The five scans of a merge use it. Seed 2630004895 had passed since its history changed, so this is only its likely cause.

**Test.** `restore_hold_ends_in_time_with_the_smallest_reads_and_batches`, which failed as a script before, and `two_repairs_during_a_restore_hold_end_in_time`.
