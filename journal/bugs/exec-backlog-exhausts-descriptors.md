# `sync --exec` ran out of descriptors on a backlog

**Found by:** a model tester of the clients.

**Symptom:** A third of 1,500 effects became `not_run` or `unknown`, and through a daemon the command hung for 10
minutes.

**Cause:** Nothing bounded the running handlers.

**Fix:** The capacity of `--exec` is 256, or an eighth of the descriptor limit: see queued-effect-outlives-permit.md.
Cost: a large backlog of slow handlers takes longer.

**Test:** `sync_runs_a_backlog_that_exceeds_its_descriptor_limit` in
`crates/homestate-cli/tests/end_to_end/effect_stream/capacity.rs`.
It failed in 5 of 48 runs with a quarter of the limit, which left no descriptor for the process itself.
In 1 of 56 later runs the daemon started effects before the sync began, which then left the rest held. `sync --exec` now
repeats the sync while the number of held actions falls. The MCP server's `sync` does not.
