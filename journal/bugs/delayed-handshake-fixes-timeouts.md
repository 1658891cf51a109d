# One delayed handshake lengthens a connection's timeouts for good

**Found by:** a model developer, from a trace of each slow gate request

**Symptom:** A phone with a round trip of 50 ms first probed a silent node after up to 570 ms, not 162, and dialed
another after 950 ms.

**Cause:** The round trip was measured once, at the handshake. In that run the runner's own burst of connections had
delayed it, as a waking radio would.

**Fix:** The estimate falls to the duration of the shortest complete exchange. The runner also starts its online light
households 10 ms apart.

**Siblings:** Peer and cloud connections share `Liveness`. A link that becomes slower still doubles the delays at each
false timeout.

**Test:** `a_fast_exchange_corrects_the_round_trip_of_a_delayed_handshake`.
