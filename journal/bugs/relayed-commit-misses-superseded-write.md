# An acknowledgement hid an omitted concurrent write

**Found by:** a model tester's record of clients' requests.

**Symptom:** A relayed commit that had missed a rule was never contested.

**Cause:** The author of the superseding write had acknowledged the commit, and that excused the omitted write too.

**Fix:** An acknowledgement excuses only its own write. An omitted one is `unverifiable`, as on the path through the cloud.

**Siblings:** Downloads from the cloud and from peers.

**Test:** `acknowledgement_of_a_later_write_does_not_hide_an_omitted_one`.
