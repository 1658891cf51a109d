# A slow but current archive stopped every webhook

- **Found by:** a model tester of overload.
- **Symptom:** No webhook left at 1.6 s a request.
- **Cause:** Each renewal outlasted the lease of 3 s.
- **Fix:** A slow renewal doubles the lease, up to 48 s. The location has the duration first, and a restore reads it after its claim and waits that long.
- **Siblings:** None.
- **Test:** Its script. `restore_waits_for_a_lease_that_a_slow_location_has_lengthened` covers the wait.
- **Cost:** Every later restore from that location waits for the longest lease.
