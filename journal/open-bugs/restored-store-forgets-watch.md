# A restored store does not watch a commit that is not resubmitted

A store that is restored from before a commit has lost the action's reads. The record has only a hash of the content, so a later
concurrent write does not set `contested`. A resubmission brings the reads back, and [restores the watch](../bugs/restored-store-misses-contested.md).

Not attempted: the gate could keep the reads of a device's commit in the log, as it does for the cloud service. That adds a write to every gated action
that has reads, and does not cover local commits.
