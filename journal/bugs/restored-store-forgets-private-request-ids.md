# A restored store forgot the request ids of a deleted private scope

**Found by** the model that fixed [the shared scopes](restored-store-repeats-effect-of-recreated-scope.md).

**Symptom.** A store was restored from before a private scope's creation. After the scope was deleted and created again, a retry ran its effect again.

**Cause.** The index of request ids is in the store. The log and the guard have only the encrypted form, and the store never got that key again.

**Fix.** An action of a private scope also writes a *request tag* to the log: a hash of the request id and the device's private key, so no other member can test a guess.
A local commit adds it to the guard, for a restore before the upload.

**Siblings.** Gated, local and unsynchronized commits, the same id in another scope, and a dependent's retry. An action from before 0.5.0 has no tag, and
a full guard drops its oldest tags, which happens only beyond 9,500 unsynchronized private commits or with thousands of refusals.

**Test.** `store_that_is_restored_from_before_a_private_scope_keeps_its_request_ids`, `request_tags_take_no_room_from_commits`.

**Cost.** One item of about 100 bytes for each action of a device in a private scope, which is never summarized. Such an action no longer overtakes unsent writes.

**Rejected.** An index at the authority would leave guessable hashes of a deleted scope's ids in the cloud, and an offline store could not ask it.
