# A rejected retry committed a held action without running its effect

**Found by** a model tester of clients. fd4c218 has it too.

**Symptom.** Through a daemon, a retry with other content got an error, and the held action committed. Its effect did not run, and was
`not_run` after the daemon's restart. A client that called `effect/close` just after opening its stream left 27 of 30 effects so.

**Cause.** The effect stream was opened before the submission was checked, and the daemon sent the action at once. `effect/close` did
not wait for the permits that had been requested for the stream.

**Fix.** MCP and `action submit` check a retry first, and open no stream for one that is rejected. A closing stream still takes the
effects whose requests are unanswered.

**Test.** `a_rejected_retry_leaves_its_action_held` failed without the fix.
`a_closing_stream_takes_only_the_effects_whose_permits_were_requested` covers the new state of a stream. That client now runs all 30.

**Cost.** A closing stream, and so a command at its timeout, waits up to 3 s for the gate. A later permit waits for the daemon's next
handler, as before.
