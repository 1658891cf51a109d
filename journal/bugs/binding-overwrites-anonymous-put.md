# A binding overwrote an anonymous HTTP client's unread value

**Found by** a model tester of the fixes of writes.

**Symptom.** A client without a caller's name put a key through the daemon. An embedded device later replaced the value without `replaces` or `overwrite`.

**Cause.** A binding takes each version of its device that the store attributes to nobody for its own.

**Fix.** The store records the actor of each process that writes for an anonymous client (`caller/anonymous_actors.rs`). No version of it is a binding's.

**Rejected.** Ranges of versions, as for commands, would rewrite a document in each anonymous transaction.

**Test.** `a_binding_overwrites_no_unread_value_of_an_anonymous_client_of_its_device` failed without the fix.

**Cost.** An anonymous transaction reads one cached document, and a daemon's first one writes it. Not timed.

**Open.** 0.4.0 recorded no writer of a command's put, so it cannot be told from that of a binding (`binding-overwrites-value-from-before-upgrade`). By the code,
the write of an anonymous client's gated action is not attributed either, since it has the authority's actor.
