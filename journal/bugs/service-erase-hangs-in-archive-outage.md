# The service's `erase` got no answer at the start of an outage of the archive

- **Found by:** a model tester of the operator's tools.
- **Symptom:** The request stayed open, whatever its `timeout_s`.
- **Cause:** The authority withholds some responses until they are archived, and the node waited for those without a limit.
- **Fix:** The leader answers 503 once such a request is 5 s old and the archive cannot confirm it. A plain timeout would fail large erasures.
- **Siblings:** `scope/delete`, `scope/create` and `household remove-device`, which reported an unreachable node. All pass through `submit_at_leader`. A new device still waits, as documented.
- **Test:** `erasure_that_arrives_as_an_outage_begins_gets_status_503`.
