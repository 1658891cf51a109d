# An upload never advanced if its first batch ended each connection before `Welcome`

**Found by** a model tester of the device, who saw 119 connections without progress.

**How it showed.** A link cut each connection after 100 KB, and its replies were slower than those bytes. A value of 250 KB was sent 19 times in a minute.

**Cause.** The first batch does not wait for `Welcome`, unless the device knows of an interrupted transfer. It learned that only from the cloud's replies.

**Fix.** A session that fails with at least 2 KiB sent, unacknowledged writes and no `Welcome` is stored as interrupted. The next one
waits for `Welcome`, and sends the rest.

**Test.** `upload_resumes_if_its_first_batch_ends_each_connection_before_the_welcome` timed out before the fix.

**Cost.** One write to the store after such a session, and one round trip in the next.
