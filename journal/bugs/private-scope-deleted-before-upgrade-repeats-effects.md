# A retry repeated its effect if 0.4.0 had deleted its private scope

**Found by** a model tester of the gate.

**Symptom.** The name was created again after the upgrade, and a device's effect and a webhook each ran twice.

**Cause.** The deletion destroyed the key, and [nothing else identifies](../limits/what-earlier-releases-did-not-record.md) those request ids. The
submitter's store and guard also have only the ciphertext or its hash.

**Fix.** What cannot be told from a retry is refused. A deletion now notes that its ids are indexed. Without that note, a new action fails if the
deleted scope has a commit with an effect, and with the same submitter, kind, amount and padded length of the id. Exempt are the default scope,
scopes that existed before the deletion, and actions with an `idempotency_key`, which the gate checks exactly. The error names that remedy.

**Siblings.** Devices, the service, groups and `explain` share `check_other_forms`. A record that has become a summary, after 90 days, shows no scope, so
its id is free.

**Tests.** `action_that_may_repeat_one_of_a_private_scope_that_an_earlier_release_deleted_is_refused`, and the script, which needs 0.4.0.

**Cost.** Such a household's similar new actions need an `idempotency_key` for up to 90 days. Each of its submissions in a later scope reads the
deleted scope's records.
