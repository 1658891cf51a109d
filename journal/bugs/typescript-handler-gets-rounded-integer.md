# A TypeScript handler got a payload's 64-bit integer rounded

**Found by:** a model that tried other projects' bug reports.

**Symptom:** `1234567890123456789` arrived as `1234567890123456800`.

**Cause:** `JSON.parse`. Node.js 20 does not give a reviver the text of a number.

**Fix:** `decodeJson` returns such an integer as a `bigint`, and `encodeJson` writes one. A text without 16 digits in a
row still takes one `JSON.parse`.

**Siblings:** Both devices' effects and calls, the cloud client's calls, so approvals and audits, and `verifyWebhook`.
Python keeps integers by itself.

**Test:** "an effect and an audit have a payload's exact integers" and the webhook's test fail with 0.4.0's package.
