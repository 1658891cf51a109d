# Errors and waivers of the simulator and the checker, for restores with damage

**Found by** a model that traced failing seeds, and by a model's review of [changed tests](../replaced-tests.md). Seeds with six
digits need `--kinds device-damage restore-cycle`.

The product's errors among these seeds are a [dropped relayed write](repair-drops-relayed-write-after-gap.md), a
[removed item](reupload-passes-predecessor-of-destroyed-write.md), a [late overwrite](reupload-precedes-unsent-overwrite.md),
[repeated reuploads](repair-repeats-reupload.md), an [endless hold](held-action-without-index-entry.md) and a
[commit's lost writes](reported-writes-have-one-copy.md). The stricter checks found [errors of copies](copies-of-skipped-writes.md), and
119047 was a [lost purge horizon](repair-loses-purge-horizon.md).

| Seeds | False finding | Fix | Test |
|---|---|---|---|
| 940017630, 121477 | A repair listed the write of an action's first commit. The checker knew only the second commit's version when it read that list | It reads the list again after it has resolved the versions | `report_may_list_the_first_version_of_an_action_that_committed_twice` |
| 940043274 | The search for a serial order required a commit's write that a repair had reported as lost | It applies the rule of the other checks | `reported_write_of_a_lost_commit_makes_no_later_commit_stale` |
| 940058221 | After an override the gate applied a commit's writes again, and the next restore lost that. The simulator looked only at the final log | It looks at every later log | The seed |
| 133403 | A repair reported an incomplete loss just after another store had brought a destroyed write back. The simulator waived only the writes that the cloud still lacked | It also waives those that a restore had lost and the repaired store has not seen | The seed, whose random stream the fix does not shift |
| 123891 | A write got a new version, and the upload omitted its value because it also had the overwrite. The simulator searched the log for the value | It notes the new version at the end of the repair | The seed |

These checks were too weak:

| Check | Now |
|---|---|
| A destroyed write that returned as a copy counted as lost without a report | A copy has its original's version in the history, and nothing is waived |
| The writes of an action that lost a document were waived by any reported loss | The report must name the action or its content, or be incomplete while the content is destroyed |
| A repair could lose any action if it reported any loss | A document or the record of that action must be destroyed, and the report must list it or be incomplete |
| A waived commit counted against no budget or idempotency key | It counts among the commits of its own cluster: `waived_commits_of_one_gate_count_against_its_budget_and_idempotency_keys` |
| A commit whose writes the gate applied again counted as waived | Only its writes may have a second version: `reapplied_writes_excuse_a_second_version_and_no_second_commit` |
| The ledger was compared with the charges only in seeds with one period and no restored or damaged store | It is compared in every seed. It must have the gate's charges of the current period, and at most all charges and the spends whose records are lost |

## The seeds that failed at 83f1601

All pass now and are in `failed-seeds.txt`. A change shifts a seed's random stream, so that alone proves no fix.

| Seeds | Cause |
|---|---|
| 930033174 | A [corrupt device id](repair-waits-for-corrupt-device-id.md) |
| 930027959 | One store's reupload passed an overwrite, and another's retired the older value. Such a write now returns as a copy |
| 930008374, 930030630, 930056318, 930084083 | A lost action committed again. The guard now lists the gate's commits |
| 930002537, 930006222, 930025934 | Two repairs without a loss made a store's report incomplete. A repaired store now keeps its sequence |
| 930008863, 930009851, 930018865, 930048813, 930060570, 930080759 | The simulator did not read the log of a replaced cluster that still ran |
| 930015597, 930045068 | The checker knew only a second commit's version, as above |
| 930015934, 930043005 | [Repeated reuploads](repair-repeats-reupload.md) |
| 930036490, 930084846 | Not confirmed: damage seems to have destroyed the last copy of a replaced cluster's commit, with an incomplete report |
| 930061734, 930071163 | Never traced. They listed a store as incomplete |

## The seeds that failed at 74af8de8 and 72a7d44

Seven of 100,000 seeds from 980000000 failed on the first, and 21 of 100,000 from 990000000 on the second, whose checker is stricter.

| Seeds | Cause |
|---|---|
| 980006063 | A repair [dropped a confirmed put](reupload-drops-put-before-lost-overwrite.md) |
| 980007044 | Two copies [rewrote their records for ever](copies-rewrite-records-after-clock-step.md) |
| 980004061 | The simulator's check of pending effects took another shard's restore for the household's. No test shows its fix |
| 980085487 | A [spend without its counters](budget-lacks-spend-of-copied-report.md) |
| 980001446 | A [stopped learner was promoted](stopped-learner-is-promoted.md) |
| 990009293, 990091935, 990092334 | A repair [restarted three times](repair-reuploads-twice.md). So it did in 980078423 and 980096674, which were not traced |
| 990021643 | A report [retired a skipped write](report-retires-skipped-write.md) |
| 990022232, 990026763, 990044985 | The simulator [misread a report](simulator-misreads-versions-of-a-report.md) |
| 990038495 and 11 others | An action [missed its predecessor](action-misses-predecessor-after-restore-or-damage.md) |
