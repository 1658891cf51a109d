# If one node does not return from a stop of the whole cluster and another started with a slow clock, gated actions still get 503 after that clock is corrected

Found by a model tester, and open. Its script is `tests/known_bugs/scripts/operator/dead-node-keeps-gate-closed-after-clock-fix.py`.

- Rank: 2
- Regression: yes

**Promise.** docs/guarantees.md: with a wrong server clock, gated actions, webhooks and invites "may wait until it is corrected". docs/operations.md says the same.

**Trigger.** Six nodes stop for 2 hours, and five return. One has a clock that stood still, and is corrected 8 s later, as NTP would do. Five of six clocks are then right and agree, but 20 s later cluster time is still 7,200 s behind and `action/submit` answers 503. By the code this lasts until the sixth node returns or leaves the map, or `cluster confirm-clock` runs.

**Cause.** `step_to_earliest_clock` (consensus `node/clock.rs`) sets `has_partial_step` for the step to the slow clock, even one of no length. A further step needs every member, so the absent node blocks it, and `possible_lag_ms` keeps the gate closed. A step of under `MAX_STEP_MS` need not raise the required count above a majority.

**Repeated** 3 of 3. The control (all six return) and fd4c218 exit 0.
