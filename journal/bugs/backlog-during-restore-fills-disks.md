# A backlog that arrived during a restore hold filled the disks

**Found by** a model tester of reconnect storms. `backlog-during-restore-is-quadratic` has the same cause.

**Symptom.** 2,500 offline commits with `writes_on_success`, 2.4 MB, filled three disks of 300 MiB once the hold ended.

**Cause.** During a hold each such outcome took an entry of the hold index, without a limit. Each entry's removal logged the whole index.

**Fix.** A commit of a device takes no entry if it has no group, and its writes are applied already or its effect has failed. The authority
then only deletes its stored writes, in a full round too.

**Result.** Each disk keeps 288 MiB free. The scripts passed only after [a second fix](backlog-during-restore-stalls-shard.md).

**Remains.** Groups, and successes whose writes the authority must apply, still take entries during a hold, and the rounds that resume them ignore the disk's reserve.

**Test.** `offline_commits_with_success_writes_take_no_entry_of_the_hold_index`, `offline_commits_take_no_entry_of_the_hold_index_in_a_full_round_or_for_a_dependency`.
