# A graceful stop did not wait for a voter that had just become silent

- **Found by:** a model tester of nodes.
- **Symptom:** After the restart, every shared shard stalled.
- **Cause:** The stop waited only for voters that had already timed out, and for a fixed 2 s.
- **Fix:** Each voter must answer after the signal, or be demoted. The limit is 10 peer timeouts.
- **Siblings:** A raised `peer_timeout_ms`.
- **Test:** `graceful_restart_waits_for_the_demotion_of_a_voter_that_has_not_timed_out`.
- **Cost:** A stop takes up to a tick longer, and 3.5 s instead of 2 s beside a voter that cannot be demoted.
