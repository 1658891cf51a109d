# A recall gave up on a holder whose link had slowed

**Found by** a model tester of the gate under load.

**Symptom.** A holder's round trip rose to 600 ms after its handshake. A spend that its share covered was refused after 250 ms, and so was the next.

**Cause.** The timeout came from the handshake, and a late answer only doubled it.

**Fix.** It is also at least twice the measured duration of the last ping, timely or late.

**Test.** `timeout_of_a_holder_follows_its_measured_round_trip` failed without the fix.

**Not fixed.** The first spend after a sudden rise, which is the script's case. For 600 ms the gate receives nothing from that holder, exactly as from a
phone that has vanished, and neither has sent anything since the change. The workload `tight-budget` requires a decision beside a vanished phone within
300 ms at p99. So no timeout satisfies both. Waiting the full 5 s is `MIN_TIMEOUT_MS` in `probe.rs`, and [measured 5,008 ms](../recalls.md) there.
Pinging every idle holder each second would only narrow the gap, at a million pings a second for a million devices.
