# An embedded device overwrote an unread value of a command

**Found by** a model tester of the clients, as a lead.

**Symptom.** A command or a named caller had put a key. A TypeScript `put` on the same store replaced it without `replaces` or `overwrite`, which `docs/typescript.md` requires.

**Cause.** A binding took every version of its device for its own, because no earlier handle's puts are recorded.

**Fix.** For a key that it has not read, it excludes the versions that the store attributes to a command, a named caller or a session, and so gets the error `conflict`.

**Siblings.** Their actions, and Python's `call`. The store does not attribute the put of an anonymous client, or of a command before the upgrade.

The same tester suspected that a session supersedes an unseen delete. It does, as `docs/http-api.md` says: only a value needs a token. The daemon knows no read of a
session, so it would otherwise refuse each put of a key that another writer has ever deleted.

**Test.** `a_binding_overwrites_no_unread_value_of_a_command_or_a_named_caller_of_its_device`.
