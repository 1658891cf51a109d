# A request that had applied got 403 during a restore hold

**Found by** a model tester of the core.

**Symptom.** The reply to an `erase` was lost, and the cloud was restored. The repeated request got 403, which means that nothing has changed.

**Cause.** The hold refuses a request before any search for its first copy, and the device passed that error on.

**Fix.** For a request that an earlier session had, the device returns the hold's refusal as `unavailable`: it may have taken effect.

**Siblings.** Every online request of a device passes through `Call`. A signed-in member and the service already got 503.

**Test.** `restore_hold_denies_only_a_request_that_no_earlier_session_had` covers the conversion, and only the tester's script the whole path.
