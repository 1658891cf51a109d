# An action waited for a hedge or a dial that had begun while its device was idle

- **Found by:** a model's measurements of a [dense node's replacement](../dense-replacement.md).
- **Symptom:** Gate waits of seconds, although every round took milliseconds.
- **Cause:** An idle device hedges in the background, behind every other handshake. An action did not change that until the next timeout, whose delay grows. After an eviction, a device with an action dialed the silent node before the one that it had just heard.
- **Fix:** Work repeats a background hedge at once, as urgent. An urgent dial after an eviction starts with the evicting node.
- **Siblings:** The fleet runner's light devices lacked both, and also the library's delay after an eviction and its priorities of a dial.
- **Test:** `an_action_repeats_the_background_hedge_of_an_idle_device_as_an_urgent_one`, `only_an_urgent_dial_returns_to_the_evicting_node_first`.
- **Cost:** One more handshake for each device that gets work during a hedge.
