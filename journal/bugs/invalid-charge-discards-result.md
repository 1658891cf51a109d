# A fractional `charged` discarded a TypeScript handler's result

**Found by:** a model that built an application from the manual.

**Symptom:** The booking's reference was replaced by an error.

**Cause:** The fallback replaced the result, whichever field was invalid.

**Fix:** An invalid amount is dropped first, with a process warning.

**Siblings:** Both devices share the worker.

**Test:** "an invalid charge keeps the result".
