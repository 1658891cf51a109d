# `writes_on_success` conflicted with the action's `writes` beyond 256 keys

**Found by** a model tester of load and faults.

**Symptom.** If the effect ended before the download of the commit, 44 of 300 keys had both values.

**Cause.** A transaction declared its overwrites in one item, whose writers truncated it at 256.

**Fix.** `Overwrites::store` splits them into items of 256. Its callers no longer truncate.

**Siblings.** A put or an import ahead of the download uses the same function. Beyond 4 MiB of keys the conflict stays, so that the transaction fits a batch.

**Test.** `success_ahead_of_the_download_replaces_the_commits_writes_of_many_keys`.
