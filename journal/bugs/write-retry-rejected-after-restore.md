# After a restore, the retry of a stored write got 400

**Found by.** A model tester that checked a record of clients' requests.

**Symptom.** A service write replaced a `list` token from the lost log, and a store reported the write. Its retry was
refused for that token, although the write was live.

**Cause.** `submit_writes` validated the tokens before the receipt was looked up.

**Fix.** It looks up the receipt first.

**Test.** `retry_of_a_reported_write_needs_no_valid_token`, which failed without the fix.

**Cost.** One more lookup for each write with a `request_id`.
