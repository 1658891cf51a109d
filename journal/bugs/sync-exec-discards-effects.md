# `sync --exec` took effects that it never ran

**Found by** a model tester of clients.

**Symptom.** An action that was submitted after the sync had returned stayed charged as `unknown`, and no handler had started.

**Cause.** The command kept its effect stream open without reading it.

**Fix.** The command calls `effect/close`, and runs every effect until the daemon ends the stream.

**Test.** `sync_leaves_no_effect_unknown_that_it_has_not_run` failed before the fix.

**Cost.** One more request. The command needs a daemon of its own release.
