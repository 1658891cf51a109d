# An action left its caller's earlier write live after a restore or damage

**Found by** the simulator on 72a7d44, in 12 of 100,000 seeds, and in the short seeds below with `--kinds device-damage restore-cycle`.

**Symptom.** A caller's action and its earlier write of the same key both stayed, as a conflict.

| Seeds | Cause | Fix | Test, which failed without it |
|---|---|---|---|
| 990038495 and others | The store had only the gate's reply when the cloud was restored. Once it had reported that commit it counted as replicated, although its writes follow only after the hold | It stays a predecessor while its writes are reported | `action_supersedes_the_reported_write_of_an_earlier_one` |
| 990062755, 7791 | The resubmission of an action that the store had lost recorded no submitter | It records one | `resubmitted_action_is_superseded_after_a_restart` |
| None: found by reading | Damage destroyed the separate document that named an intact action's submitter | The action's content document has the submitter | `intact_action_keeps_its_submitter_if_other_documents_are_lost` |
| 3534, on d7f38842 | The repair saved a put under a new version, and the action named the old one | The repair adds the new version to the stored actions | `held_action_supersedes_a_put_that_the_repair_saves_under_a_new_version` |

**Cost.** A held action with writes has up to 12 more bytes, which earlier releases ignore. The document `from-handle/` is gone.
