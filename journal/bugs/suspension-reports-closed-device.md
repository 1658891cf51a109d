# A call that raced `suspend` failed with "the device was closed"

**Found by:** a model tester of the clients.

**Symptom:** It raised `InvalidInputError` on an open device, about once in 70 suspensions.

**Cause:** A dropped reply always counted as a closing.

**Fix:** It is `Suspended` unless the device is shutting down.

**Siblings:** Every online call goes through `run_call`.

**Test:** The script passes. `test_an_interrupted_online_call_is_unavailable` covers a suspension during a call, but no
test forces the race itself.
