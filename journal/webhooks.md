# Webhook delivery

## Problem

Release 0.1.0 wrote the start record first and then called a pooling HTTP client, which returns one error type for
everything. A target that refused connections for one second therefore made the effect `unknown`: charged and never
delivered. SIGTERM abandoned running requests (19 to 28 `unknown` per rolling restart), and one semaphore of 256 let one
household delay another's booking by 22 s. The simulator had its own copy of the dispatcher, so it tested none of this.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Proof that nothing was sent | Connect and finish TLS, then write the start record. `hyper`'s `try_send_request` covers a connection that closes in between, and `ReleaseEffect` takes the record back | Start, try, and release on a connect error. Each attempt costs two log entries, and a crash during a 10 s connect timeout is still `unknown` |
| Who may release | Only the sole attempt. A second attempt replaces the record's id by one that nobody has | The first starter: a second leader may have sent to an idempotent target under the same record |
| A lost reply to the start | Release through any node, then start again with a new id | Repeating the start, which only the leader may do: after an election the record stayed, with nothing sent |
| Fairness | A pool for each household's first connection, a smaller one for further ones, and 32 per household | Only a limit per household: eight slow households fill 256. Round robin: it cannot take a slot back from a request that runs for 30 s |
| Resume | Tasks are created during a pause and wait | A sweep at resume, at 5 ms per household |
| 410 | The target is suspended for an hour on that node, and effects wait | Disabling it for good needs replicated state and a command to undo it. Ending later effects as `not_run` at once punishes a wrong URL that is fixed in minutes |
| `Retry-After` from a target that is not idempotent | Other effects wait for it, up to a minute | Ignoring it: each rejected request is `unknown` for good |

The cost is one more read barrier per effect, for the check before the connection. It was not measured.

## The specifications

Read: the Standard Webhooks specification (signatures, headers, and "Delivery success and failure"), and the
Idempotency-Key draft in its working group's repository, at revision 01.

- The draft's value is a quoted string, and 0.1.0 sent it bare. A target that treats the header as opaque would take the
  quoted form for a new key, so an effect that 0.1.0 committed keeps the bare one.
- The draft forbids repeating a request unchanged after 400, 409 and 422, but defines 409 as "the original is still being
  processed", which only a repetition can resolve. So 409 is retried and the other two are not.
- The body used to flatten the `Effect` type, so a new field there would have changed a retry's bytes across an upgrade,
  which a target answers with 422. It now lists its fields, and a test pins the bytes.

Two faults appeared while writing the table of responses: a 2xx body with `charged` and no `outcome` lost its amount, and
`serde` read the array `["failed", null, null]` as a result, which refunded a successful request.

## Left

A new leader still reads each household of a shard once to find pending effects. An index of the households with a
non-empty outbox, kept by every replica, would remove that.
