# A queued effect started long after its permit, without a recheck

**Found by:** a model tester of the clients.

**Symptom:** A client that handled one event at a time ran 110 effects, the last 45 s after their grant was deleted.

**Cause:** The session requested permits for the whole backlog, and the effects waited in a channel and in the socket.

**Fix:** A handler states its capacity (`EffectHandler::get_capacity`), and the session requests a permit only for an
effect that can start at once. A stream has `max_running`, by default 1, because the daemon cannot see when a client
reads an event. A sync and a submission wait for capacity within their timeouts. Cost: a client that runs effects
concurrently must pass `max_running`, and a serial one waits for a round trip to the gate before each effect. Later
actions that need no slot of that handler are decided first. Rejected: committing the backlog and renewing the permits later, which
loses the effects of a process that exits first.

**Test:** `an_action_behind_an_unfinished_effect_is_checked_when_the_client_has_capacity` in
`crates/homestate-cli/tests/end_to_end/effect_stream/capacity.rs`.
