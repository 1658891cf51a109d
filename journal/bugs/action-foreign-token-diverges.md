# Another replica's read token made replicas diverge

**Found by:** a model tester who checked a record of requests against the promises.

**Symptom:** A hub ran a local action with a phone's token, which named a tombstone that the hub lacked. The two then
showed different versions for good.

**Cause:** An absent read was current on any replica where the key was absent, so the write superseded a version that
followed it in the log.

**Fix:** A read of versions that the deciding replica lacks is stale, on a device and at the gate.

**Test:** `token_with_a_tombstone_that_the_replica_lacks_is_stale` in `crates/homestate/tests/actions`. It failed before
the fix.
