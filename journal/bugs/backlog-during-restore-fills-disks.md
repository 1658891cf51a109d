# A backlog that arrived during a restore hold filled the disks

**Found by** a model tester of reconnect storms. `backlog-during-restore-is-quadratic` has the same cause.

**Symptom.** 2,500 offline commits with `writes_on_success`, 2.4 MB, filled three disks of 300 MiB once the hold ended.

**Cause.** During a hold each such outcome took an entry of the hold index, without a limit. Each entry's removal logged the whole index.

**Fix.** A commit of a device takes no entry if it has no relations, and its writes are applied already or its effect has failed. The authority
then only deletes its stored writes.

**Result.** Each disk keeps 291 MiB free. Neither script passes yet with a dev build at a load average near 100: 6 of the other household's 16 puts
timed out or got 503, and the upload of 6,000 commits timed out after 100 s. The control passes under that load. `backlog-during-restore-stalls-shard` is the expected failure. The cause is not traced. A suspect: once a round is full, such a commit still takes an entry.

**Remains.** Successes whose writes the authority must apply still take entries during a hold, and the rounds that resume them ignore the disk's reserve.

**Test.** `offline_commits_with_success_writes_take_no_entry_of_the_hold_index`.
