# An invalid `Date` in `not_before` made a scheduled action commit at once

**Found by:** a model tester of the clients.

**Symptom:** The date was sent as `null`. A promise was stored as `{}`.

**Cause:** The check ran after `toJSON`.

**Fix:** `encodeJson` also looks at the original value, and refuses both.

**Siblings:** Values, payloads, results and parameters share it.

**Test:** "values are stored unchanged or refused".
