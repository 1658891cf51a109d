# A restored store does not watch a commit that is not resubmitted

A store that is restored from before a commit has lost the action's reads. The record has only a hash of the content, so a later
concurrent write does not set `contested`. A resubmission brings the reads back, and [restores the watch](../bugs/restored-store-misses-contested.md).

**Attempt.** In a prototype, the gate and a local commit stored reads of up to 16 KiB in a system item, and a restored store rebuilt its
watches from those at its first sync. The script and the tests of actions and commands passed. It was not finished, so a fix is left to try:

- Nothing deleted the items. The device must do so after 7 days, and the summary pass for a device that never does. The tombstone then
  counts against the quota, for each action that has reads.
- A catch-up omits superseded writes. The watches must be rebuilt after its check, or `mark_omitted_versions` contests them.
- On a new machine, the old store's later writes would count as a copy's.
- Larger reads need a common prefix, as for the cloud service.
