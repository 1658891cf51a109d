# A caller's write conflicted with its own action's, behind a long download

**Found by** a model tester of the gate.

**Symptom.** An action wrote `trip/17` and committed ahead of the download. Its caller's report, put, delete, import or local commit wrote
the key again, and both versions stayed.

**Cause.** A write supersedes only versions that its replica has.

**Fix.** With such a write the store saves a local note of both versions, and sends it to the authority behind the write. The authority
retires the action's version if both are live writes of that device. So a superseded version still precedes what supersedes it.

| Other option | Result |
|---|---|
| Supersede the versions that the decision names (fe1a814d) | Built and undone: [peers diverged and repairs failed](peer-shows-superseded-action-write.md) |
| The device writes again after the download | Not built: it can revive a value that another device has deleted |
| The write waits for the download | Not built: ungated writes must work offline |

**Test.** `write_that_precedes_the_download_of_its_callers_commit_replaces_that_commits_write` failed without the fix.
`forbidden_write_that_precedes_the_download_keeps_its_callers_commit` guards it. The simulator's stores remember no caller, and never do this.

**Cost.** A feature bit and a request. Each request that retires something resets the household's change feeds. A replica shows the
conflict between the two writes and the retirement. The conflict stays, with nothing lost, if a restore hold, a forbidden write or a
live version of the cloud makes the retirement doubtful. A write with a token, or without a caller, keeps the action's version as documented.
