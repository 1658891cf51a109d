# A lost commit refused a report

**Found by** a model review of the known issues.

**How it showed.** A restored store answered a resubmission with `unknown`, and `action report` failed.

**Cause.** A report rewrites the action's record, and only a fingerprint remained.

**Fix.** The report is stored in `\0lost-report/`. The device moves it into the record if a peer delivers that later.

**Test.** `lost_commit_accepts_a_report` failed without the fix. The script passes.

**Cost.** A new system item. Without the record no replica knows the amount, so `failed` frees no money and `charged` is an error.
