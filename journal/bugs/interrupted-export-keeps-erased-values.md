# An interrupted export kept erased values on the leader

- **Found by:** a model tester of the operator's tools.
- **Symptom:** An unlinked file with the values outlasted `erase --wait` and `household delete`.
- **Cause:** Only the next backup, restore or export request at that node dropped an abandoned task and its result.
- **Fix:** A timer drops it 120 s after its last poll. `erase --wait` and a deletion drop the household's unfetched exports at once.
- **Siblings:** The timer covers every backup and restore step, and a node that no longer has the shard.
- **Test:** `result_of_an_abandoned_task_is_dropped_without_a_further_request`. Only the tester's script shows the immediate drop.
- **Cost:** An export that runs beside `erase --wait` starts again.
