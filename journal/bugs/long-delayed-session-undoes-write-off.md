# A delayed session with many requests undid a write-off

**Found by** a model developer, as the remainder of [a fix](delayed-settlement-undoes-write-off.md).

**Symptom.** A lost device's old session arrived after its write-off, with over 32 held actions or 256 KiB of them. The share was
reserved again. It was shown with real stores and an authority in one process.

**Cause.** One round took all postponed requests, so their bounds were low, and beyond them the authority did not wait for the pong.

**Fix.** Each round takes only those that it has room for, and none is evaluated without the pong. A session with over 4,096 postponed
requests or 64 MiB is closed, and its device reconnects.

**Tests.** `delayed_session_with_many_or_large_requests_does_not_undo_a_write_off` and
`session_that_exceeds_the_bound_of_postponed_requests_is_closed_and_undoes_no_write_off` failed before.

**Cost.** The leader keeps those requests in memory until the pong or the session's end.
