# When half of the nodes start first after a stop of the whole cluster, a webhook that expired during the stop is sent, although every clock is right

Found by a model tester, and open. Its script is `tests/known_bugs/scripts/operator/staged-restart-sends-expired-webhook.py`.

- Rank: 1
- Regression: yes

**Promise.** WEB-4, WEB-5 (expiry is rechecked before every attempt), ACT-11, RAF-1. docs/guarantees.md gives the effect of a wrong server clock as "None".

**Trigger.** Six nodes. A cloud action with `expires_in_s` 3600 is pending because its target is down. All nodes stop for 2 hours (faketime, the same on all). The three nodes of its shard start first. The webhook is sent an hour after its expiry, and is `succeeded`. The control (the other three first), a simultaneous start and fd4c218 give `not_run`.

A second trigger: three nodes that all start, of which one has a clock that stood still during the stop. The held-back time is documented for it, but the shard serves on it and sends the expired webhook too (1 of 1), and `cluster status` is healthy.

**Cause.** `ClusterClock::step_to_earliest_clock` (consensus `node/clock.rs`) now needs a majority of all members, but nothing holds a shard meanwhile. `complete_requests` (`node/admission.rs`) announces the leader with `Source::Stored`, or a partial step, and `error_ms` of 2 hours, so the gate and the outbox use the time of the stop. By the code, held actions, invites and budget periods use that time too. A decision that depends on the time should wait while `needs_member_clocks()`.

**Repeated** 3 of 3. The control and fd4c218 exit 0.
