# After a daemon's restart an anonymous put overwrote a command's write (K72, K120)

**Found by** a model review of the known bugs.

**Symptom.** Status 200, and the value was gone.

**Cause.** The table of identified writes was in memory.

**Fix.** The table is deleted, and the rule needs no memory.

**Siblings.** More than 16,384 writes in between.

**Test.** `an_anonymous_client_replaces_no_value_of_its_daemon_without_a_token_or_overwrite`.
