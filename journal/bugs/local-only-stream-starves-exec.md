# An effect stream with `max_running=0` kept gated actions from every other handler

**Found by** a model tester of the gate.

**Symptom.** Gated actions stayed held beside an idle `--exec`, and each `sync` ran to its timeout.

**Cause.** An effect waited for the matching subscriber of the highest priority, even one that never has a slot.

**Fix.** The router omits such a stream for a gated effect, and no call waits for capacity that only it could give.

**Tests.** `a_stream_for_local_commits_gets_those_and_delays_no_gated_action` and
`a_sync_does_not_wait_for_a_stream_for_local_commits` failed before the fix.

**Cost.** None.
