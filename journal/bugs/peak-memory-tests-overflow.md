# A memory test failed with an overflow

- **Found by:** the full CI, on a loaded machine.
- **Symptom:** `relaying_node_keeps_stalled_downloads_within_its_limit` panicked with "attempt to subtract with overflow".
- **Cause:** The test subtracted two readings of `VmHWM`, and the second was lower. Linux reports the greater of the current resident size and a peak that it records only at certain points, from approximate counters, so the value can fall.
- **Fix:** The growth saturates at zero. The limits are the same.
- **Siblings:** Four more such subtractions in the server's tests.
- **Test:** The same. The failure was seen once, and was not reproduced.
