# A device whose enrollment a restore has lost stays unlisted

**Found by** a model tester of the operator's tools. The device [can be removed](../bugs/unlisted-device-cannot-be-removed.md) by its id.

**Cause.** No store had downloaded its record, and nothing creates one from its certificate.

**Failed attempt.** At the end of its backlog, outside a hold, the authority wrote a placeholder from the session's principal. That listed
it on a real cluster. But the next restore then awaits it, and the stores of four replication property tests neither enroll nor report, so
their holds never ended. The authority also lacks the device's key, which a renewal under a new issuer needs.

**What a fix needs.** A renewal has the certificate. A device that finds itself unlisted could renew, and the node could enroll it then.
