# An aborted TypeScript `watch` kept its native wait until the next commit

**Found by:** a model that tried other projects' bug reports.

**Symptom:** Each retained about 2.5 KB.

**Cause:** Each watch had a native wait, which cannot be cancelled.

**Fix:** The watches of a device share one.

**Siblings:** A daemon's watch aborts its request.

**Test:** "an aborted watch leaves no native wait".
