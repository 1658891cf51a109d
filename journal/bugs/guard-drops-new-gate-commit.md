# The guard dropped a new commit of the gate, whose effect then ran twice

- **Found by:** a model that read `record_gate_commit`.
- **Symptom:** a device with 500 earlier commits got a decision behind an upload of 500 writes. After a restore of both the cloud and the
  store, the resubmitted action ran its effect again.
- **Cause:** the guard keeps its last entries, one for each unconfirmed write. To displace none of them, a gate commit was inserted
  before that many entries, and so became the oldest one.
- **Fix:** a gate commit is appended. The store counts the entries without a write that follow a pending one, and keeps that many more.
- **Tests:** `gate_commit_behind_a_long_upload_stays_among_the_last_commits`. The suspected loss of unconfirmed commits did not
  reproduce: `gate_commit_displaces_no_lost_commit_whose_record_is_unsent` also passed before the fix.
- **Cost:** one small document in a decision's commit while writes are pending.
