# On an embedded device `overwrite` left a conflict

**Found by** a model tester of the clients.

**Symptom.** Neither a put nor a delete replaced the only version.

**Cause.** `overwrite` only skipped the check, and the handle's remembered write was the basis.

**Fix.** `overwrite` is an input of the basis.

**Siblings.** A named caller's `overwrite` had been ignored too.

**Test.** "a client supersedes its own writes, and with overwrite another writer's" in `device.test.ts`.
