# An evicted background device stayed away for up to 28 minutes

- **Found by:** a model tester of reconnect storms.
- **Symptom:** A `--low-power` daemon got no rule for 75 s, although its node had room again.
- **Cause:** `draw_idle_delay` raised the eviction's delay to the background interval.
- **Fix:** An eviction's delay applies unchanged.
- **Siblings:** A connection that closes without a reason still waits for the background interval, as documented.
- **Test:** `an_evicted_device_in_the_background_returns_after_the_retry_delay`.
- **Cost:** While a node stays at its connection limit, its background devices take turns as the others do, which costs them a handshake each time.
