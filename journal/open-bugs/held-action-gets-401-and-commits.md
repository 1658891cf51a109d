# A waiting `action/submit` gets 401 after a token rotation and a leader change, yet its action commits and sends its webhook

Found by a model tester, and open. Its script is `tests/known_bugs/scripts/operator/held-action-gets-401-and-commits.py`.

- Rank: 2
- Regression: yes

**Promise.** CLI-13 and docs/http-api.md: after 401 "Nothing changed."

**Trigger.** The cloud service submits an action that the gate holds (`fresh_from`), and waits. The operator runs `rotate-token service` and `--finish`, and the leader is stopped with SIGTERM. The call returns 401. The action stays held, commits at the device's next sync and sends its webhook. A service that takes the 401 as "not submitted" and uses a new request id books twice.

**Cause.** `run_at_leader` (`forward/http.rs`) repeats the request at the new leader, where the new `recheck_token` (`authentication.rs`) refuses it. The 401 is passed on, although an earlier attempt reached a handler; it should be 503 then. By the code, the same holds for a repeated write with a `request_id`, and for the status requests of `LargeAction::submit_and_wait`.

**Repeated** 3 of 3. The control (no `--finish`) and fd4c218 exit 0.
