# `action submit` overwrote a write that its own connection had downloaded

**Found by:** a model tester of the clients.

**Symptom:** An action with `"on_unavailable": "refuse"` superseded another device's write, which nobody had seen.

**Cause:** A submission that the local copy would refuse connects first, and computed its writes' bases afterwards.

**Fix:** It computes them before it connects, as a report does, and records them as the caller's last reads.

**Test:** `a_submission_keeps_a_write_that_its_own_connection_downloads` in
`crates/homestate-cli/tests/end_to_end/actions/lifecycle.rs`.
