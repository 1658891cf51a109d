# A lone surrogate in a Kotlin handler's result made its outcome `unknown`

**Found by** a model tester of the interfaces.

**Symptom.** A `FAILED` whose `resultJson` ended inside a surrogate pair stayed charged.

**Cause.** The generated encoder throws for that string, after the handler has returned, and an exception means `unknown`.

**Fix.** The field has a custom type, which Kotlin lowers to an escaped surrogate if it cannot be encoded. Rust treats that as any invalid result: it keeps the outcome, and stores the error.

**Test.** The action `truncated` of `DeviceTest.kt`.
