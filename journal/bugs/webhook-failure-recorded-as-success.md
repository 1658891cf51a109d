# A 2xx body that said "failed" and did not parse was `succeeded`

**Found by:** a model tester of failures known from the field.

**Symptom:** A byte-order mark, a NaN, a raw newline, gzip or a cut connection each gave `succeeded`.

**Cause:** Any body that did not parse counted as having no outcome.

**Fix:** A byte-order mark is skipped. An object that does not parse and a compressed body are `unknown`, and the
request asks for no compression.

**Test:** `only_an_explicit_failure_is_refunded` in `crates/homestate-server/src/outbox/tests.rs`. It failed before the
fix.
